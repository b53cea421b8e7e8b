//! The order in which a call tree is drawn.

/// The position of a span in the call tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeNode {
    /// The span, as an index into [`Trace::spans`](crate::Trace::spans).
    pub span: usize,
    /// The parent's index. It is `None` for a root, an orphan, and the span at which a cycle was
    /// broken.
    pub parent: Option<usize>,
    /// The number of ancestors.
    pub depth: usize,
    /// Whether the span names a parent that is missing from the trace.
    pub is_orphan: bool,
}

/// Orders spans depth first, given the index of each span's parent in `parents`. A span without a
/// parent is an orphan if `names_caller` is true for it, and then follows the true roots.
pub fn call_order(
    parents: &[Option<usize>],
    names_caller: impl Fn(usize) -> bool,
) -> Vec<TreeNode> {
    // Each span's children form a linked list, latest first, so that the stack yields the earliest.
    let (mut last_call, mut call_before) = (vec![None; parents.len()], vec![None; parents.len()]);
    for (span, parent) in parents.iter().enumerate() {
        call_before[span] = parent.and_then(|parent| last_call[parent].replace(span));
    }

    let all = 0..parents.len();
    let roots = all.clone().filter(|&span| parents[span].is_none() && !names_caller(span));
    let orphans = all.clone().filter(|&span| parents[span].is_none());
    let (mut places, mut stack) = (Vec::with_capacity(parents.len()), Vec::new());
    let mut is_placed = vec![false; parents.len()];
    for top in roots.chain(orphans).chain(all) {
        let is_orphan = names_caller(top) && parents[top].is_none();
        stack.push(TreeNode { span: top, parent: None, depth: 0, is_orphan });
        while let Some(place) = stack.pop() {
            if std::mem::replace(&mut is_placed[place.span], true) {
                continue;
            }
            places.push(place);
            let (parent, depth) = (Some(place.span), place.depth + 1);
            let calls = std::iter::successors(last_call[place.span], |&call| call_before[call]);
            stack.extend(calls.map(|span| TreeNode { span, parent, depth, is_orphan: false }));
        }
    }
    places
}
