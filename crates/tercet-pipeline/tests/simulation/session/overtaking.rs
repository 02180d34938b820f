//! Reports redirected writes, and refuses overtaken ones. A report arrives at once, since its MOVED waits.

use std::cell::RefMut;

use tercet_commands::{CommandError, Refusal};
use tercet_pipeline::{SlotWrites, Writer, make_overtaken_error};

use super::{CLIENT_ADDRESS, Session};
use crate::cluster::Cluster;
use crate::request::Request;
use crate::scenario::Safeguard;

impl Session {
    fn find_writer(&self) -> Option<Writer> {
        self.pipeline.find_writer(&self.connection.profile, self.connection_id, CLIENT_ADDRESS)
    }

    fn borrow_writes<'a>(&self, cluster: &'a Cluster, request: Request) -> RefMut<'a, SlotWrites> {
        cluster.get_slot(request.slot).recent_writes[self.connection.node].borrow_mut()
    }

    pub(super) fn report_redirect(
        &mut self,
        cluster: &Cluster,
        request: Request,
        error: &CommandError,
    ) {
        if let Some(&Refusal::Moved { port, .. }) = error.get_refusal()
            && request.is_write()
            && self.pipeline.reports_redirects(&self.connection.profile)
            && self.applies(Safeguard::RedirectReports)
        {
            let (digest, now) = (request.to_keyed_write().request, cluster.now);
            let mut report = self.pipeline.make_redirect_report(
                &self.connection.profile,
                digest,
                self.connection_id,
                now,
            );
            self.borrow_writes(cluster, request).add_first_position(&mut report, now);
            let writes = &cluster.get_slot(request.slot).recent_writes[usize::from(port)];
            writes.borrow_mut().add_report(report, now);
        }
    }

    pub(super) fn is_overtaken(&self, cluster: &Cluster, request: Request) -> bool {
        self.find_writer().is_some_and(|writer| {
            let writes = self.borrow_writes(cluster, request);
            writes.is_overtaken(writer, &request.to_keyed_write(), cluster.now)
        })
    }

    pub(super) fn refuse_overtaken_write(
        &self,
        cluster: &Cluster,
        request: Request,
    ) -> CommandError {
        cluster.record_event("overtaken write");
        self.borrow_writes(cluster, request).record_refusal(&request.to_keyed_write());
        make_overtaken_error()
    }

    pub(super) fn record_write_order(&self, cluster: &Cluster, request: Request) {
        if let Some(writer) = self.find_writer().filter(|_| request.is_write()) {
            let mut writes = self.borrow_writes(cluster, request);
            writes.record_write(writer, &request.to_keyed_write(), cluster.now);
        }
    }
}
