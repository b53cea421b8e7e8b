//! No crate has a cycle of imports between its modules.
//!
//! Module A *uses* module B if A's code names an item that is defined in B, however many re-exports
//! lie between them. Declaring a child with `mod`, and re-exporting its items with `pub use`, is not
//! using it. So a parent may define items for its children, or use its children, but not both.
//!
//! Code under `#[cfg(test)]` is left out. The search reads source text and knows no types, so it
//! does not see a method call that leads into another module's `impl` block.

mod graph;
mod module;

use std::fs;
use std::path::Path;

use cargo_metadata::MetadataCommand;

use self::module::Modules;

#[test]
fn no_crate_has_a_cycle_of_imports() {
    let workspace = MetadataCommand::new().no_deps().exec().unwrap();
    let mut report = String::new();
    for package in &workspace.packages {
        for target in package.targets.iter().filter(|target| target.is_lib() || target.is_bin()) {
            let modules = Modules::read(target.src_path.as_ref(), &|path| fs::read_to_string(path));
            for cycle in graph::cycles(&modules) {
                report += &format!("A cycle in {}:\n  {}\n", package.name, cycle.join("\n  "));
            }
        }
    }
    assert!(report.is_empty(), "\n{report}");
}

/// The cycles in a crate whose only file is `source`.
fn cycles_in(source: &str) -> Vec<Vec<String>> {
    graph::cycles(&Modules::read(Path::new("lib.rs"), &|_| Ok(source.into())))
}

#[test]
fn siblings_that_use_each_other_are_a_cycle_even_through_a_re_export() {
    let source = "
        mod a { use crate::B; pub struct A(B); }
        mod b { pub struct B; fn f() { println!(\"{}\", super::a::A::NAME); } }
        pub use b::*;";
    assert_eq!(cycles_in(source), [["crate::a uses crate::b::B", "crate::b uses crate::a::A"]]);
}

#[test]
fn a_parent_that_only_declares_and_re_exports_is_no_cycle() {
    let source = "
        mod a { use super::{LIMIT, run}; }
        mod run { pub fn run() { crate::LIMIT; } }
        pub use run::run;
        const LIMIT: u8 = 1;";
    assert!(cycles_in(source).is_empty());
}

#[test]
fn a_parent_that_uses_a_child_which_uses_the_parents_item_is_a_cycle() {
    let source = "
        mod child { pub struct Child(super::Parent); }
        pub use child::Child;
        pub struct Parent(Box<Child>);";
    assert_eq!(
        cycles_in(source),
        [["crate uses crate::child::Child", "crate::child uses crate::Parent"]]
    );
}

#[test]
fn tests_may_use_any_module() {
    let source = "
        mod a { pub struct A(crate::b::B); }
        mod b { pub struct B; #[cfg(test)] fn f(_: crate::a::A) {} }";
    assert!(cycles_in(source).is_empty());
}
