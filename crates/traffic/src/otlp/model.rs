//! Everything about the OTLP traffic that is drawn once from the seed, and then only read.

use fastrand::Rng;

use super::attributes::{Attributes, Variable};
use super::encode::{Encoder, Json, Owner, Protobuf};
use super::exceptions::{Exception, Problem};
use super::instances::Instances;
use super::sdk::Instrumentation;
use super::templates::Template;
use super::timing::Timing;
use super::trees::{Tree, TreeBuilder};
use crate::encoding::Encoding;
use crate::random::derive;
use crate::services::Services;
use crate::settings::Settings;
use crate::tags::stack_frames;
use crate::traces::{GIANT_SPANS, TREE_COUNT, tree_sizes};

/// An index into the trees. Those below [`TREE_COUNT`] are the usual ones, largest first.
#[derive(Clone, Copy)]
pub struct TreeId(pub u16);

impl TreeId {
    /// One span. It fills what room is left at the end, when no usual tree fits.
    pub const SINGLE_SPAN: Self = Self(TREE_COUNT as u16);
    /// Exists only if the settings ask for giant traces.
    pub const GIANT: Self = Self(TREE_COUNT as u16 + 1);
}

/// What the instances of one service have in common.
pub struct Deployment {
    pub instrumentation: Instrumentation,
    pub resource: Attributes,
    /// In the order of [`Problem::ALL`].
    pub exceptions: [Exception; Problem::ALL.len()],
}

pub struct Model {
    pub settings: Settings,
    pub timing: Timing,
    pub encoder: &'static dyn Encoder,
    /// One for each service.
    pub deployments: Vec<Deployment>,
    pub instances: Instances,
    pub trees: Vec<Tree>,
    pub templates: Vec<Template>,
    /// The attributes of gRPC's two events, for the message sent and the message received.
    pub message_events: [Attributes; 2],
    /// Text with which spans are padded when the settings ask for long ones.
    pub padding: String,
}

impl Model {
    pub fn new(settings: &Settings) -> Self {
        let encoder: &dyn Encoder =
            if settings.format == Encoding::OtlpJson { &Json } else { &Protobuf };
        let (rng, timing) =
            (&mut Rng::with_seed(derive(settings.seed, u64::MAX)), Timing::new(settings));
        let services = Services::invent(rng);
        let deployments: Vec<_> = (services.all().iter())
            .map(|service| {
                let instrumentation = Instrumentation::choose(rng, service);
                let resource = instrumentation.resource(rng, &service.name, encoder);
                let exceptions = Problem::ALL.map(|problem| {
                    problem.exception(rng, instrumentation.sdk, service.domain, encoder)
                });
                Deployment { instrumentation, resource, exceptions }
            })
            .collect();

        let instrumentations: Vec<_> = deployments.iter().map(|it| it.instrumentation).collect();
        let mut builder = TreeBuilder::new(rng, encoder, &services, &instrumentations);
        let may_split = settings.trace_spans.is_none();
        let sizes = tree_sizes(settings).chain([1]);
        let mut trees: Vec<_> = sizes.map(|spans| builder.grow(spans as u16, may_split)).collect();
        let loads = service_loads(settings, timing, &trees, deployments.len());
        if let Some(share_of_all) = settings.spans.checked_div(settings.giant_traces) {
            let spans = timing.spans_in(timing.reach_ns / 4).min(share_of_all / 2);
            trees.push(builder.grow(spans.clamp(1, GIANT_SPANS.into()) as u16, false));
        }
        let templates = builder.into_templates();

        let message_events = ["SENT", "RECEIVED"].map(|direction| {
            let mut attributes = Attributes::new(encoder, Owner::Event);
            attributes.text("message.type", direction).integer("message.id", 1);
            attributes.varying_integer("message.uncompressed_size", Variable::Below(2_000));
            attributes
        });
        Self {
            settings: settings.clone(),
            timing,
            encoder,
            deployments,
            instances: Instances::new(rng, settings, &loads),
            trees,
            templates,
            message_events,
            padding: stack_frames(rng, 1 << 20),
        }
    }

    pub fn tree(&self, id: TreeId) -> &Tree {
        &self.trees[usize::from(id.0)]
    }
}

/// The spans that each service is expected to make between two scheduled exports.
fn service_loads(settings: &Settings, timing: Timing, trees: &[Tree], services: usize) -> Vec<f64> {
    let spans_between_exports = timing.spans_in(timing.schedule_delay_ns()).min(settings.spans);
    let nodes = || trees.iter().flat_map(|tree| &tree.nodes);
    let spans_per_node = spans_between_exports as f64 / nodes().count() as f64;
    let mut loads = vec![0.0; services];
    nodes().for_each(|node| loads[node.service.index()] += spans_per_node);
    loads
}
