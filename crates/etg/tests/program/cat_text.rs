//! `etg cat` takes IDs and prints texts as their producers wrote them.

use crate::harness::{World, count_traces, span};
use crate::hold;

#[test]
fn an_id_of_lines_is_text_unless_it_is_padded_as_for_otlp() {
    let world = World::new(1);
    world.append(0, span("a", 1, "op", "error=1"));
    world.run("--collectors 1");
    for (id, traces) in [("a", 1), ("0a", 0), (&format!("{:0>32}", "a"), 1)] {
        let mut cat = world.etg(&format!("cat --store store --format lines --id {id}"));
        assert_eq!(count_traces(&cat.succeeds().stdout()), traces, "{id}");
    }
}

#[test]
fn the_tree_keeps_separators_and_percent_signs_in_otlp_spans() {
    let (world, mut span) = (World::new(1), hold::exception(1));
    let text = "GET /?a=1&b=x%26y|100%";
    span.name = text.into();
    span.status.as_mut().unwrap().message = text.into();
    hold::send(&world, 0, &[span]);
    world.up(hold::FLAGS).succeeds();
    let tree = String::from_utf8(world.etg("cat --store store").succeeds().stdout()).unwrap();
    assert!(tree.contains(&format!("{text}: {text}")), "{tree}");
}
