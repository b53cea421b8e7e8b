//! The start and the end of an incident that a server first sees in bins of ten seconds or a minute.

use super::*;

#[test]
fn bounds_from_wide_bins_are_moved_to_the_second() {
    for first_seen_at in [600, 2_400] {
        let mut run = Run::new(Scenario::of_one(&[(247, 313)]));
        run.stay_away(first_seen_at).with_server(|_, app| {
            await_index(app);
            let view = app.view_as_heard(Period { seconds: 3_600, end_second: None });
            let survey = app.source().unwrap().index.reader().survey(&view).unwrap().unwrap();
            let seconds = survey.groups[0].surge.map(|it| it.seconds());
            assert_eq!(seconds, Some(EPOCH + 247..EPOCH + 313), "at {first_seen_at}");
        });
    }
}
