//! The Helm chart and the example configuration. No Kubernetes runs here, so this shows that the
//! manifests are valid and that `etg` accepts what they would give it, and no more.

use std::fs;
use std::path::Path;
use std::process::Command;

use etg_harness::{helm, run, validate_manifests};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const VALUES: &str = r#"
streams: kafka://kafka:9092/spans
store: s3://bucket/prefix
settings: {reach-time: 10s, error-rule: ["http.status_code>=500"]}
secrets: {environment: credentials}
environment: {AWS_REGION: eu-north-1}
query: {enabled: true}
exporters: {jaeger: [otlp, --to, "https://jaeger:4317"]}
"#;

fn check_offline(config: &Path) -> String {
    run(Command::new(env!("CARGO_BIN_EXE_etg"))
        .args(["check", "--offline", "--config"])
        .arg(config))
    .unwrap()
}

/// Renders the chart with `values_yaml`, checks the manifests and the configuration in them, and
/// returns the manifests.
fn render_and_check(values_yaml: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let [values, manifests, config] =
        ["v.yaml", "m.yaml", "etg.toml"].map(|n| folder.path().join(n));
    fs::write(&values, values_yaml).unwrap();
    let helm = |verb: &[&str]| {
        run(helm().unwrap().args(verb).arg(format!("{DEPLOY}/chart")).arg("-f").arg(&values))
            .unwrap()
    };
    helm(&["lint", "--strict"]);
    let rendered = helm(&["template", "sale"]);
    fs::write(&manifests, &rendered).unwrap();
    run(validate_manifests().unwrap().arg(&manifests)).unwrap();

    fs::write(&manifests, rendered.replace("readinessProbe", "readynessProbe")).unwrap();
    assert!(run(validate_manifests().unwrap().arg(&manifests)).is_err(), "it notices nothing");

    let (_, file) = rendered.split_once("etg.toml: |\n").unwrap();
    fs::write(&config, file.split("\n---").next().unwrap()).unwrap();
    assert!(check_offline(&config).contains("64 collectors and 4 assemblers"));
    rendered
}

#[test]
fn the_chart_gives_valid_manifests_and_a_configuration_that_etg_accepts() {
    let rendered = render_and_check(VALUES);
    let exporter = rendered.split("\n---").find(|one| one.contains("sale-export-jaeger")).unwrap();
    assert!(!exporter.contains("etg-tls"), "that key opens every stream");
    assert!(!rendered.contains("sale-receiver"), "a topic needs no receivers");
}

#[test]
fn a_number_among_an_exporters_arguments_becomes_a_string() {
    let values = "{store: s3://bucket/prefix, exporters: {k: [kafka, --record-size, 2000000]}}";
    let rendered = render_and_check(values);
    assert!(rendered.contains(r#"args: ["export","kafka","--record-size","2000000"]"#));
}

#[test]
fn with_only_a_bucket_the_chart_has_receivers_behind_a_service() {
    let rendered = render_and_check("store: s3://bucket/prefix");
    let receivers = || rendered.split("\n---").filter(|one| one.contains("name: sale-receiver"));
    assert!(receivers().any(|one| one.contains("kind: Service") && one.contains("4317")));
    assert!(receivers().all(|one| !one.contains("etg-tls")), "that key opens every stream");
    assert!(rendered.contains("otlp-token-file") && !rendered.contains("no-tls"));

    let in_plain_text = render_and_check("{store: s3://bucket/prefix, receivers: {secret: ''}}");
    assert!(in_plain_text.contains("no-tls") && !in_plain_text.contains("/etc/etg/own,"));
}

#[test]
fn an_upgrade_to_another_store_restarts_every_pod() {
    let [old, new] = [VALUES, &VALUES.replace("prefix", "other")].map(render_and_check);
    let has_pods = |it: &&str| it.contains("kind: Deployment") || it.contains("kind: StatefulSet");
    let unchanged = old.split("\n---").filter(has_pods).filter(|it| new.contains(it));
    let names =
        Vec::from_iter(unchanged.filter_map(|it| it.lines().find(|it| it.contains("name:"))));
    assert!(names.is_empty(), "these stay on the old store: {names:?}");
}

/// Nodes refuse to start with settings that their store has never had.
#[test]
fn an_upgrade_to_other_settings_reconfigures_the_store_first() {
    let rendered = render_and_check(VALUES);
    let reconfigures = |it: &str| it.contains("pre-upgrade") && it.contains("reconfigure");
    assert!(rendered.split("\n---").any(reconfigures), "no hook runs `etg reconfigure`");
}

#[test]
fn the_example_configuration_is_accepted() {
    check_offline(&Path::new(DEPLOY).join("etg.toml"));
}
