//! A lint over the workspace: no caller turns a failed read of history into "there is none".
//!
//! Questions with a yes or a no return a `Lookup`, so the compiler guards those. This guards the other reads.

use std::path::{Path, PathBuf};
use syn::visit::{self, Visit};
use syn::{Expr, ExprMethodCall, ImplItem, ItemImpl, ReturnType, Type};

/// What takes the error out of a `Result`.
const SWALLOWERS: [&str; 7] = ["ok", "is_ok_and", "unwrap_or", "unwrap_or_default", "map_or", "into_iter", "iter"];
/// What snapshots are called.
const RECEIVERS: [&str; 4] = ["snapshot", "log", "held", "view"];
/// These read the node's notes to itself, and without one it does that work again.
const NOT_HISTORY: [&str; 2] = ["memo", "continues"];

fn sources(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] });
    paths.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

fn parse(path: &Path) -> syn::File {
    syn::parse_file(&std::fs::read_to_string(path).unwrap()).unwrap()
}

fn is_named(of: &Type, name: &str) -> bool {
    matches!(of, Type::Path(of) if of.path.segments.last().unwrap().ident == name)
}

/// The methods of `Snapshot` that can fail.
#[derive(Default)]
struct Reads(Vec<String>);

impl Visit<'_> for Reads {
    fn visit_item_impl(&mut self, block: &ItemImpl) {
        for item in block.items.iter().filter(|_| is_named(&block.self_ty, "Snapshot")) {
            if let ImplItem::Fn(method) = item
                && matches!(&method.sig.output, ReturnType::Type(_, output) if is_named(output, "Result"))
                && !NOT_HISTORY.iter().any(|name| method.sig.ident == name)
            {
                self.0.push(method.sig.ident.to_string());
            }
        }
    }
}

fn is_snapshot(receiver: &Expr) -> bool {
    let name = match receiver {
        Expr::Path(path) => path.path.get_ident(),
        Expr::MethodCall(call) => Some(&call.method),
        Expr::Field(syn::ExprField { member: syn::Member::Named(name), .. }) => Some(name),
        _ => None,
    };
    name.is_some_and(|name| RECEIVERS.iter().any(|known| name == known))
}

struct Swallowed<'a>(&'a Reads, Vec<String>);

impl Visit<'_> for Swallowed<'_> {
    fn visit_expr_method_call(&mut self, call: &ExprMethodCall) {
        if let Expr::MethodCall(read) = &*call.receiver
            && SWALLOWERS.iter().any(|name| call.method == name)
            && self.0.0.iter().any(|name| read.method == name)
            && is_snapshot(&read.receiver)
        {
            self.1.push(format!("{}(..).{}", read.method, call.method));
        }
        visit::visit_expr_method_call(self, call);
    }
}

#[test]
fn no_failed_read_of_history_gets_a_default() {
    let (store, mut reads) = (Path::new(env!("CARGO_MANIFEST_DIR")), Reads::default());
    sources(&store.join("src")).iter().for_each(|path| reads.visit_file(&parse(path)));
    let swallowed = |file: &syn::File| {
        let mut found = Swallowed(&reads, Vec::new());
        found.visit_file(file);
        found.1
    };
    let planted = syn::parse_file("fn f() { node.view().lane(part, start).unwrap_or_default(); }").unwrap();
    assert_eq!(swallowed(&planted), ["lane(..).unwrap_or_default"]);

    let crates = store.parent().unwrap().read_dir().unwrap().map(|entry| entry.unwrap().path().join("src"));
    let mut found = Vec::new();
    for path in crates.filter(|folder| folder.is_dir()).flat_map(|folder| sources(&folder)) {
        found.extend(swallowed(&parse(&path)).iter().map(|call| format!("{}: {call}", path.display())));
    }
    assert!(found.is_empty(), "pass the error on, or use `Lookup::of`: {found:#?}");
}
