//! An import from before there were cuts.

use group::ExportCertificate;
use serde::{Deserialize, Serialize};
use wire::CellId;

use crate::cell::{Cut, Endorsement, Export, Import};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OldImport(CellId, Export, ExportCertificate, Option<Endorsement>);

impl From<OldImport> for Import {
    fn from(OldImport(from, export, certificate, endorsement): OldImport) -> Self {
        Self { from, export, certificate, endorsement, cut: Cut::default() }
    }
}
