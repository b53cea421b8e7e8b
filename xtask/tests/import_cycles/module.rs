//! Reads a crate's source, and records what each module defines, imports and mentions.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Item, ItemMod, ItemUse, UseTree, Visibility};

/// The segments of a path, such as `["crate", "planner", "Planner"]`.
pub type Segments = Vec<String>;
type ReadFile<'a> = &'a dyn Fn(&Path) -> io::Result<String>;

/// One module. Its paths are as written, and so relative to it.
#[derive(Default)]
pub struct Module {
    pub defined: BTreeSet<String>,
    /// What each name that a `use` brings in stands for. Re-exports are among them.
    pub imports: BTreeMap<String, Segments>,
    /// The paths before a `::*`.
    pub globs: Vec<Segments>,
    /// Every path in its code and in its private imports.
    pub mentions: BTreeSet<Segments>,
}

/// All modules of a crate, by their paths from `crate`.
pub struct Modules(pub BTreeMap<Segments, Module>);

impl Modules {
    pub fn read(root_file: &Path, read_file: ReadFile) -> Self {
        let mut modules = Self(BTreeMap::new());
        let file = syn::parse_file(&read_file(root_file).unwrap()).unwrap();
        modules.add(vec!["crate".into()], &file.items, root_file.with_file_name(""), read_file);
        modules
    }

    /// Adds a module and all below it. `folder` is where the files of its children are.
    fn add(&mut self, path: Segments, items: &[Item], folder: PathBuf, read_file: ReadFile) {
        let mut module = Module::default();
        for item in items {
            let (name, attributes) = name_and_attributes(item);
            if attributes.iter().any(is_for_tests) {
                continue;
            }
            if let Item::Mod(child) = item {
                let name = child.ident.to_string();
                let folder = folder.join(&name);
                let items = items_of(child, &folder, read_file);
                self.add([&path[..], &[name]].concat(), &items, folder, read_file);
            } else {
                module.defined.extend(name.map(ToString::to_string));
                module.visit_item(item);
            }
        }
        self.0.insert(path, module);
    }
}

fn items_of(module: &ItemMod, stem: &Path, read_file: ReadFile) -> Vec<Item> {
    if let Some((_, items)) = &module.content {
        return items.clone();
    }
    let text = read_file(&stem.with_extension("rs")).or_else(|_| read_file(&stem.join("mod.rs")));
    let text = text.unwrap_or_else(|error| panic!("{}: {error}", stem.display()));
    syn::parse_file(&text).unwrap_or_else(|error| panic!("{}: {error}", stem.display())).items
}

fn name_and_attributes(item: &Item) -> (Option<&syn::Ident>, &[Attribute]) {
    match item {
        Item::Const(item) => (Some(&item.ident), &item.attrs),
        Item::Enum(item) => (Some(&item.ident), &item.attrs),
        Item::Fn(item) => (Some(&item.sig.ident), &item.attrs),
        Item::Macro(item) => (item.ident.as_ref(), &item.attrs),
        Item::Static(item) => (Some(&item.ident), &item.attrs),
        Item::Struct(item) => (Some(&item.ident), &item.attrs),
        Item::Trait(item) => (Some(&item.ident), &item.attrs),
        Item::Type(item) => (Some(&item.ident), &item.attrs),
        Item::Impl(item) => (None, &item.attrs),
        Item::Mod(item) => (None, &item.attrs),
        Item::Use(item) => (None, &item.attrs),
        _ => (None, &[]),
    }
}

fn is_for_tests(attribute: &Attribute) -> bool {
    let is_cfg_test = attribute.path().is_ident("cfg")
        && attribute.parse_args::<syn::Ident>().is_ok_and(|condition| condition == "test");
    is_cfg_test || attribute.path().is_ident("test")
}

impl Module {
    fn add_import(&mut self, mut path: Segments, tree: &UseTree, is_private: bool) {
        let (last, alias) = match tree {
            UseTree::Name(leaf) => (&leaf.ident, None),
            UseTree::Rename(leaf) => (&leaf.ident, Some(leaf.rename.to_string())),
            UseTree::Glob(_) => return self.globs.push(path),
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.add_import(path, &step.tree, is_private);
            }
            UseTree::Group(group) => {
                let trees = group.items.iter();
                return trees.for_each(|tree| self.add_import(path.clone(), tree, is_private));
            }
        };
        path.extend((last != "self").then(|| last.to_string()));
        // A trait can be used without its name appearing again, so a private import is a mention.
        self.mentions.extend(is_private.then(|| path.clone()));
        if let Some(name) = alias.or_else(|| path.last().cloned()) {
            self.imports.insert(name, path);
        }
    }

    /// A macro's arguments have no syntax tree, so every run of `a::b::c` in them counts as a path.
    fn add_paths_in(&mut self, tokens: TokenStream) {
        let (mut path, mut colons, mut is_after_dot) = (Segments::new(), 0, false);
        for token in tokens {
            let punctuation = if let TokenTree::Punct(it) = &token { it.as_char() } else { ' ' };
            let continues =
                punctuation == ':' || matches!(token, TokenTree::Ident(_)) && colons == 2;
            if !continues && !path.is_empty() {
                self.mentions.insert(std::mem::take(&mut path));
            }
            match token {
                TokenTree::Ident(name) if !is_after_dot => path.push(name.to_string()),
                TokenTree::Group(group) => self.add_paths_in(group.stream()),
                _ => {}
            }
            colons = if punctuation == ':' { colons + 1 } else { 0 };
            is_after_dot = punctuation == '.';
        }
        self.mentions.insert(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_import(Vec::new(), &item.tree, matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mentions.insert(path.segments.iter().map(|step| step.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.add_paths_in(call.tokens.clone());
        visit::visit_macro(self, call);
    }
}
