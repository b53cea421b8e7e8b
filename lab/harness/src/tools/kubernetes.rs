//! Helm, and a validator of manifests that carries Kubernetes' schemas with it.

use std::process::Command;

use anyhow::{Context, Result};

use super::go::go;
use crate::{cached, run};

/// A command that runs Helm.
pub fn helm() -> Result<Command> {
    let folder = cached("helm-4.3.2", |to| {
        let mut install = go("install");
        install.arg("helm.sh/helm/v4/cmd/helm@v4.3.2").env("GOBIN", to);
        run(&mut install).map(drop).context("it takes Go")
    })?;
    Ok(Command::new(folder.join("helm")))
}

/// A command that fails unless the files given to it are manifests with no unknown field.
pub fn validate_manifests() -> Result<Command> {
    let folder = cached("kubernetes-validate-1.37.0", |to| {
        let mut pip = Command::new("python3");
        pip.args(["-m", "pip", "install", "kubernetes-validate==1.37.0", "--target"]).arg(to);
        run(&mut pip).map(drop).context("it takes Python 3 with pip")
    })?;
    let mut validate = Command::new("python3");
    validate.arg(folder.join("bin/kubernetes-validate")).arg("--strict").env("PYTHONPATH", folder);
    Ok(validate)
}
