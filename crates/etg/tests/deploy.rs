//! The Helm chart and the example configuration. This shows that the manifests are valid and that `etg`
//! accepts what they would give it. `lab/kubernetes` runs the chart on a real cluster.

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

fn render_and_check(values_yaml: &str) -> String {
    render(Path::new(&format!("{DEPLOY}/chart")), values_yaml, [2, 2])
}

/// Renders `chart` with `values_yaml`, checks the manifests, the configuration in them, and that they have
/// so many collectors and assemblers as `nodes` says, and returns the manifests.
fn render(chart: &Path, values_yaml: &str, nodes: [usize; 2]) -> String {
    let folder = tempfile::tempdir().unwrap();
    let [values, manifests, config] =
        ["v.yaml", "m.yaml", "etg.toml"].map(|n| folder.path().join(n));
    fs::write(&values, values_yaml).unwrap();
    let helm =
        |verb: &[&str]| run(helm().unwrap().args(verb).arg(chart).arg("-f").arg(&values)).unwrap();
    helm(&["lint", "--strict"]);
    let rendered = helm(&["template", "sale"]);
    fs::write(&manifests, &rendered).unwrap();
    run(validate_manifests().unwrap().arg(&manifests)).unwrap();

    fs::write(&manifests, rendered.replace("readinessProbe", "readynessProbe")).unwrap();
    assert!(run(validate_manifests().unwrap().arg(&manifests)).is_err(), "it notices nothing");

    let (_, file) = rendered.split_once("etg.toml: |\n").unwrap();
    let file = file.split("\n---").next().unwrap();
    fs::write(&config, file.replace("/etc/etg/policies", folder.path().to_str().unwrap())).unwrap();
    if let Some(quoted) = rendered.lines().find_map(|it| it.strip_prefix("  policies.yaml: ")) {
        let policies: String = serde_json::from_str(quoted).unwrap();
        fs::write(folder.path().join("policies.yaml"), policies).unwrap();
    }
    assert!(check_offline(&config).contains("each needs --advertise"));
    for (role, replicas) in ["collector", "assembler"].into_iter().zip(nodes) {
        let set = object(&rendered, "StatefulSet", &format!("sale-{role}"));
        assert!(set.contains(&format!("replicas: {replicas}\n")), "{set}");
        assert!(
            set.contains(&format!("args: [{role}, --advertise, $(POD_IP)]"))
                && set.contains("status.podIP")
        );
    }
    rendered
}

#[test]
fn the_chart_gives_valid_manifests_and_a_configuration_that_etg_accepts() {
    let rendered = render_and_check(VALUES);
    let exporter = rendered.split("\n---").find(|one| one.contains("sale-export-jaeger")).unwrap();
    assert!(!exporter.contains("name: tls"), "that key opens every stream");
    assert!(object(&rendered, "StatefulSet", "sale-collector").contains("name: tls"));
    assert!(!rendered.contains("sale-receiver"), "a topic needs no receivers");
}

#[test]
fn a_number_among_an_exporters_arguments_becomes_a_string() {
    let values = "{store: s3://bucket/prefix, exporters: {k: [kafka, --record-size, 2000000]}}";
    let rendered = render_and_check(values);
    assert!(rendered.contains(r#"args: ["export","kafka","--record-size","2000000"]"#));
}

#[test]
fn each_exporter_has_its_own_route_and_the_store_its_tenant_attribute() {
    let rendered = render_and_check(
        r#"
store: s3://bucket/prefix
settings: {tenant-attribute: team}
exporters:
  errors: [otlp, --to, "https://a", --class, error]
  early: [otlp, --to, "https://c", --early]
  payments: [otlp, --to, "https://b", --where, 'resource.attributes["team"] == "pay, $x"', --tenant-header, X-Scope-OrgID]
"#,
    );
    let arguments = |name: &str| -> Vec<String> {
        let pod = object(&rendered, "Deployment", &format!("sale-export-{name}"));
        let line = pod.lines().find_map(|it| it.trim().strip_prefix("args: "));
        serde_json::from_str(line.unwrap()).unwrap()
    };
    assert_eq!(arguments("errors")[4..], ["--class", "error", "--shares-max=8", "--heartbeat=2s"]);
    assert_eq!(arguments("early")[4..], ["--early", "--shares-max=8", "--heartbeat=2s"]);
    let condition = r#"resource.attributes["team"] == "pay, $x""#;
    assert_eq!(
        arguments("payments")[4..],
        [
            "--where",
            condition,
            "--tenant-header",
            "X-Scope-OrgID",
            "--shares-max=8",
            "--heartbeat=2s"
        ]
    );
    assert!(rendered.contains(r#"tenant-attribute = "team""#));
}

#[test]
fn with_only_a_bucket_the_chart_has_receivers_behind_a_service() {
    let rendered = render_and_check("store: s3://bucket/prefix");
    let receivers = || rendered.split("\n---").filter(|one| one.contains("name: sale-receiver"));
    assert!(receivers().any(|one| one.contains("kind: Service") && one.contains("4317")));
    assert!(receivers().all(|one| !one.contains("name: tls")), "that key opens every stream");
    assert!(rendered.contains("balanced = true"));
    assert!(rendered.contains("otlp-token-file") && !rendered.contains("no-tls"));

    let in_plain_text = render_and_check(
        "{store: s3://bucket/prefix, receivers: {secret: ''}, query: {enabled: false}}",
    );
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

/// The manifest of one object.
fn object<'a>(rendered: &'a str, kind: &str, name: &str) -> &'a str {
    let head = format!("kind: {kind}\nmetadata:\n  name: {name}\n");
    rendered.split("\n---").find(|it| it.contains(&head)).unwrap_or_else(|| panic!("no {head}"))
}

#[test]
fn the_hook_compares_with_the_present_configuration_and_leaves_nothing_behind() {
    let rendered = render_and_check(VALUES);
    let job = object(&rendered, "Job", "sale-reconfigure");
    assert!(job.contains("--previous, /etc/etg/previous/etg.toml"));
    assert!(job.contains("{name: previous, configMap: {name: sale, optional: true}}"));
    assert!(job.contains("ttlSecondsAfterFinished"));
    let rollback = object(&rendered, "Job", "sale-rollback");
    assert!(rollback.contains("hook: pre-rollback") && rollback.contains("etg.toml, --rollback]"));
    for hook in [job, rollback, object(&rendered, "ConfigMap", "sale-reconfigure")] {
        assert!(hook.contains("hook-delete-policy: before-hook-creation,hook-succeeded"));
    }
}

#[test]
fn an_installation_is_checked_first_by_a_job_that_needs_nothing_of_the_release() {
    let rendered = render_and_check(VALUES);
    let job = object(&rendered, "Job", "sale-check");
    assert!(job.contains("hook: pre-install") && job.contains("args: [check, --offline]"));
    assert!(!job.contains("serviceAccountName") && !job.contains("secretName"));
    assert!(object(&rendered, "ConfigMap", "sale-reconfigure").contains("hook: pre-install"));
    assert!(!render_and_check(&format!("{VALUES}skipHooks: true")).contains("helm.sh/hook"));
}

#[test]
fn receivers_are_refused_where_pods_have_no_numbers() {
    let mut helm = helm().unwrap();
    helm.args(["template", "--set=store=s3://a/b", "--kube-version=1.27.0"]);
    let error = run(helm.arg(Path::new(DEPLOY).join("chart"))).unwrap_err();
    assert!(format!("{error:#}").contains("receivers need Kubernetes 1.28"));
}

#[test]
fn a_value_has_an_effect_or_is_refused() {
    for (value, named) in [
        ("receiver.replicas=9", "receiver"),
        ("receivers.replica=9", "replica"),
        ("query.ingress.hostname=a", "hostname"),
        ("collectors.replicas=0", "replicas"),
        ("store=/data", "store"),
    ] {
        let mut helm = helm().unwrap();
        helm.args(["template", "--set=store=s3://a/b", "--set", value]);
        let error = format!("{:#}", run(helm.arg(Path::new(DEPLOY).join("chart"))).unwrap_err());
        assert!(error.split_once("schema").unwrap().1.contains(named), "{error}");
    }
    let rendered =
        render_and_check("{store: s3://a/b, query: {replicas: 3, settings: {index-size: 5GB}}}");
    assert!(object(&rendered, "Deployment", "sale-query").contains("replicas: 3"));
    assert!(rendered.contains(r#"index-size = "5GB""#));
}

#[test]
fn without_a_secret_the_page_serves_plain_http_for_a_proxy() {
    let rendered = render_and_check(
        "{store: s3://a/b, query: {secret: '', ingress: {enabled: true, host: errors.example}}}",
    );
    let (_, section) = object(&rendered, "ConfigMap", "sale").split_once("[query]").unwrap();
    assert!(section.contains("no-tls = true") && !section.contains("token-file"));
    assert!(object(&rendered, "Deployment", "sale-query").contains("scheme: HTTP}"));
    assert!(object(&rendered, "Ingress", "sale-query").contains(r#"backend-protocol":"HTTP""#));
}

#[test]
fn policies_reach_the_hook_beside_the_present_ones_and_restart_no_pod() {
    let policies = fs::read_to_string(Path::new(DEPLOY).join("migration/before.yaml")).unwrap();
    let values = serde_json::json!({"store": "s3://a/b", "policies": policies});
    let [without, with] = ["store: s3://a/b", &values.to_string()].map(render_and_check);
    for (name, folder) in [("sale", "policies"), ("sale-reconfigure", "config")] {
        let files = object(&with, "ConfigMap", name);
        assert!(files.contains(&format!(r#"policies = "/etc/etg/{folder}/policies.yaml""#)));
        assert!(files.contains("tail_sampling"));
    }
    let job = object(&with, "Job", "sale-reconfigure");
    assert!(job.contains("{name: previous, mountPath: /etc/etg/policies,"));
    for name in ["sale-receiver", "sale-collector", "sale-assembler"] {
        let nodes = object(&with, "StatefulSet", name);
        assert!(nodes.contains("{name: config, mountPath: /etc/etg/policies,"));
        assert_eq!(nodes, object(&without, "StatefulSet", name));
    }
}

#[test]
fn several_pods_of_an_exporter_share_its_traces_or_are_refused() {
    let rendered = render_and_check(&format!("{VALUES}exporterPods: {{replicas: 3, shares: 8}}"));
    let exporter = object(&rendered, "Deployment", "sale-export-jaeger");
    assert!(exporter.contains("replicas: 3") && exporter.contains(r#""--shares=8"]"#));

    let mut helm = helm().unwrap();
    helm.args(["template", "--set=store=s3://a/b,exporterPods.replicas=2"]);
    let error = run(helm.arg(Path::new(DEPLOY).join("chart"))).unwrap_err();
    assert!(format!("{error:#}").contains("set exporterPods.shares"));
}

#[test]
fn span_metrics_are_served_whenever_they_are_counted() {
    for (more, is_counted) in [("", true), ("span-metrics: false", false)] {
        let values =
            format!("{{store: s3://a/b, settings: {{span-metrics-dimension: [a], {more}}}}}");
        assert_eq!(render_and_check(&values).contains("name: sale-span-metrics"), is_counted);
    }
}

#[test]
fn every_role_can_be_scaled_from_outside() {
    let roles = ["receiver", "collector", "assembler"];
    let scaled = roles.map(|role| format!("--set={role}s.autoscaling.enabled=true"));
    let mut helm = helm().unwrap();
    helm.args(["template", "sale", "--set=store=s3://a/b,exporters.j={otlp,--to,http://j:1}"]);
    let rendered = run(helm.args(scaled).arg(format!("{DEPLOY}/chart"))).unwrap();
    for name in roles.map(|role| format!("sale-{role}")) {
        assert!(object(&rendered, "HorizontalPodAutoscaler", &name).contains("minReplicas: 2"));
        assert!(!object(&rendered, "StatefulSet", &name).contains("replicas:"));
    }
    assert!(object(&rendered, "Deployment", "sale-export-j").contains("--shares-max=8"));
    assert!(object(&rendered, "Service", "sale-receiver-pods").contains("clusterIP: None"));
}

#[test]
fn each_preset_is_valid() {
    let chart = Path::new(DEPLOY).join("chart");
    for (preset, collectors, assemblers) in [("100k", 3, 3), ("2m", 12, 9), ("12m", 24, 18)] {
        let values = fs::read_to_string(chart.join(format!("presets/{preset}.yaml"))).unwrap();
        render(&chart, &(values + "store: s3://a/b"), [collectors, assemblers]);
    }
}

/// `helm upgrade --reuse-values` takes the defaults of the installed chart in place of the new ones.
#[test]
fn the_templates_work_with_the_defaults_of_the_first_release() {
    let folder = tempfile::tempdir().unwrap();
    let chart = folder.path().join("chart");
    run(Command::new("cp").arg("-rL").arg(Path::new(DEPLOY).join("chart")).arg(&chart)).unwrap();
    fs::write(chart.join("values.yaml"), include_str!("deploy-data/released-values.yaml")).unwrap();
    for values in [VALUES, "store: s3://a/b"] {
        let rendered = render(&chart, values, [64, 4]);
        assert!(rendered.contains("secretName: etg-tls,") && !rendered.contains("kind: Secret"));
    }
}

#[test]
fn every_option_reaches_its_object() {
    let rendered = render_and_check(include_str!("deploy-data/every-option.yaml"));
    for (kind, name, wanted) in [
        ("Service", "sale-receiver", "trafficDistribution: PreferClose"),
        ("Service", "sale-receiver", "port: 4317, appProtocol: tls"),
        ("Service", "sale-receiver", "type: LoadBalancer"),
        ("StatefulSet", "sale-receiver", "topology.kubernetes.io/zone"),
        ("StatefulSet", "sale-receiver", "minReadySeconds: 10"),
        ("StatefulSet", "sale-receiver", r#"nodeSelector: {"pool":"edge"}"#),
        ("StatefulSet", "sale-collector", r#"nodeSelector: {"pool":"main"}"#),
        ("StatefulSet", "sale-collector", r#""mountPath":"/etc/kafka""#),
        ("StatefulSet", "sale-collector", r#""secretName":"kafka-ca""#),
        ("StatefulSet", "sale-assembler", "ephemeral-storage: 1024Mi"),
        ("StatefulSet", "sale-assembler", r#""maxSkew":2"#),
        ("Deployment", "sale-export-jaeger", r#""tier":"tracing""#),
        ("Deployment", "sale-export-jaeger", "memory: 264Mi"),
        ("Deployment", "sale-export-jaeger", "{path: /readyz, port: probes}"),
        ("Job", "sale-reconfigure", r#""sidecar.istio.io/inject":"false""#),
        ("ConfigMap", "sale", r#""team":"shop""#),
        ("HorizontalPodAutoscaler", "sale-receiver", "maxReplicas: 5"),
        ("StatefulSet", "sale-collector", "name: ETG_ZONE"),
        ("ConfigMap", "sale", r#"public-url = "https://errors.example.com""#),
        ("Ingress", "sale-query", "errors.example.com"),
        ("Ingress", "sale-receiver", "number: 4318"),
        ("ServiceMonitor", "sale", r#"replacement: "etg/default/sale""#),
        ("PrometheusRule", "sale", "alert: EtgErrorsWaiting"),
        ("ServiceMonitor", "sale-query", "credentials: {name: sale-query-auto, key: token}"),
        ("PrometheusRule", "sale-failures", "alert: EtgNewFailure"),
        ("Deployment", "sale-span-metrics", "args: [metrics, --serve"),
        ("ServiceMonitor", "sale-span-metrics", "port: http"),
        ("Secret", "sale-receiver-auto", "token:"),
    ] {
        assert!(object(&rendered, kind, name).contains(wanted), "{kind} {name} lacks {wanted}");
    }
}

#[test]
fn the_example_configuration_is_accepted() {
    check_offline(&Path::new(DEPLOY).join("etg.toml"));
}

#[test]
fn redaction_is_refused_without_receivers() {
    let mut helm = helm().unwrap();
    helm.args(["template", "--set=store=s3://a/b,streams=kafka://k:1/t,settings.redact={user.id}"]);
    let error = run(helm.arg(Path::new(DEPLOY).join("chart"))).unwrap_err();
    assert!(format!("{error:#}").contains("only receivers redact"));
}

#[test]
fn the_workflows_and_the_image_use_the_pinned_toolchain() {
    let read = |file| fs::read_to_string(Path::new(DEPLOY).join(file)).unwrap();
    let pinned: toml::Table = read("release/rust-toolchain.toml").parse().unwrap();
    let pinned = pinned["toolchain"]["channel"].as_str().unwrap();
    assert!(pinned.starts_with(env!("CARGO_PKG_RUST_VERSION")));
    for file in ["Containerfile", "../.github/workflows/ci.yml", "../.github/workflows/release.yml"]
    {
        let text = read(file);
        let named = ["rust:", "RUSTUP_TOOLCHAIN: "].map(|before| text.split(before).skip(1));
        let named = Vec::from_iter(named.into_iter().flatten());
        assert!(!named.is_empty() && named.iter().all(|it| it.starts_with(pinned)), "{file}");
    }
}

fn template(values: &str) -> Result<String, String> {
    let mut helm = helm().unwrap();
    helm.args(["template", "sale", "--set=store=s3://a/b", "--set-json", values]);
    run(helm.arg(Path::new(DEPLOY).join("chart"))).map_err(|error| format!("{error:#}"))
}

/// Whether `etg` succeeds with the arguments of this `job`, and with the chart's configuration.
fn passes(rendered: &str, job: &str) -> bool {
    let config = tempfile::NamedTempFile::new().unwrap();
    let (_, file) = object(rendered, "ConfigMap", "sale").split_once("etg.toml: |\n").unwrap();
    fs::write(&config, file).unwrap();
    let (_, words) = object(rendered, "Job", job).split_once("args: [").unwrap();
    let words = words.split_once(']').unwrap().0.split(',').map(|it| it.trim_matches([' ', '"']));
    run(Command::new(env!("CARGO_BIN_EXE_etg")).args(words).env("ETG_CONFIG", config.path()))
        .is_ok()
}

#[test]
fn the_check_refuses_a_pattern_or_an_exporter_with_which_a_pod_would_not_start() {
    for (pattern, is_good) in [("card", true), ("(card", false)] {
        let rendered = template(&format!(r#"settings.redact-matches=["{pattern}"]"#)).unwrap();
        assert_eq!(passes(&rendered, "sale-check"), is_good);
    }
    for (url, is_good) in [("http://jaeger:4317", true), ("jaeger:4317", false)] {
        let rendered = template(&format!(r#"exporters.j=["otlp","--to","{url}"]"#)).unwrap();
        assert_eq!(passes(&rendered, "sale-check-j"), is_good);
    }
}

#[test]
fn a_number_stays_whole_in_an_images_tag_and_in_a_variable() {
    let rendered = template("image.tag=20260109,environment.ACCOUNT=123456789012").unwrap();
    assert!(rendered.contains("etg:20260109\n") && rendered.contains(r#""123456789012""#));
}

#[test]
fn one_backends_headers_go_to_no_other() {
    let two = r#"exporters={"a":["otlp","--to","https://a"],"b":["otlp","--to","https://b"]}"#;
    let shared = template(&format!(r#"{two},environment.OTEL_EXPORTER_OTLP_HEADERS="key=1""#));
    assert!(shared.unwrap_err().contains("secrets.exporters"));
    let rendered = template(&format!(r#"{two},secrets.exporters.a="a-token""#)).unwrap();
    let has_token = |name| object(&rendered, "Deployment", name).contains("a-token");
    assert_eq!(
        ["sale-export-a", "sale-export-b", "sale-query"].map(has_token),
        [true, false, false]
    );
}

#[test]
fn the_pages_token_crosses_its_ingress_under_tls() {
    let rendered = template(r#"query.ingress={"enabled":true,"host":"errors.example"}"#).unwrap();
    assert!(object(&rendered, "Ingress", "sale-query").contains("tls:"));
    assert!(rendered.contains(r#"public-url = "https://errors.example""#));
}

/// The Prometheus Operator gives each target a label `service` of its own.
#[test]
fn the_failing_service_keeps_its_label_when_the_page_is_scraped() {
    let rendered = template("monitoring.serviceMonitor=true").unwrap();
    assert!(object(&rendered, "ServiceMonitor", "sale-query").contains("honorLabels: true"));
}

#[test]
fn a_setting_that_only_etg_up_obeys_is_refused() {
    assert!(template(r#"settings.forward-to="http://a""#).unwrap_err().contains("exporters"));
}
