//! Follows each path to the module that defines its item, and finds the cycles among those uses.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

use crate::module::{Modules, Segments};

/// For each group of modules that all depend on each other, the uses that tie it together.
pub fn cycles(modules: &Modules) -> Vec<Vec<String>> {
    let mut uses = BTreeMap::<_, BTreeSet<_>>::new();
    for (user, module) in &modules.0 {
        for path in &module.mentions {
            if let Some((owner, item)) = resolve(modules, user, path, &mut BTreeSet::new())
                && owner != user
            {
                uses.entry((user, owner)).or_default().insert(item);
            }
        }
    }
    let groups = tarjan_scc(&DiGraphMap::<_, ()>::from_edges(uses.keys().copied()));
    let describe = |group: &Vec<&Segments>| {
        let inside = uses.iter().filter(|((a, b), _)| group.contains(a) && group.contains(b));
        let lines = inside.map(|((user, owner), items)| {
            let items = Vec::from_iter(items.iter().map(String::as_str)).join(", ");
            format!("{} uses {}::{items}", user.join("::"), owner.join("::"))
        });
        lines.collect()
    };
    groups.iter().filter(|group| group.len() > 1).map(describe).collect()
}

/// The module that defines the item to which `path` leads from the module `from`, and that item's
/// name. `None` for a module, a local variable, and anything in another crate.
///
/// `followed` holds the names that were looked up among a module's imports already. Imports can
/// lead back to themselves, as `use anyhow::anyhow` seems to.
fn resolve<'a>(
    modules: &'a Modules,
    from: &[String],
    path: &[String],
    followed: &mut BTreeSet<Segments>,
) -> Option<(&'a Segments, String)> {
    let (name, rest) = path.split_first()?;
    let (here, module) = modules.0.get_key_value(from)?;
    let child = [from, &path[..1]].concat();
    match name.as_str() {
        "crate" => resolve(modules, &from[..1], rest, followed),
        "super" => resolve(modules, &from[..from.len() - 1], rest, followed),
        "self" => resolve(modules, from, rest, followed),
        // A module and a function may share a name. Only the module can have more segments after it.
        _ if !rest.is_empty() && modules.0.contains_key(&child) => {
            resolve(modules, &child, rest, followed)
        }
        _ if module.defined.contains(name) => Some((here, name.clone())),
        _ if !followed.insert(child) => None,
        _ => match module.imports.get(name) {
            Some(import) => resolve(modules, from, &[import, rest].concat(), followed),
            None => module
                .globs
                .iter()
                .find_map(|glob| resolve(modules, from, &[glob, path].concat(), followed)),
        },
    }
}
