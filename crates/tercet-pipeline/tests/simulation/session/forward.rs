//! Passes requests to a session of their slot's owner.

use std::collections::VecDeque;

use tercet_commands::CommandError;
use tercet_log::Slot;
use tercet_pipeline::{ClientIdentity, Forwarding, Host, Outcome, Refusal, SlotScope};

use super::{Operation, Session};
use crate::cluster::Cluster;
use crate::request::{Input, Output, Reply, Request};
use crate::scenario::{Safeguard, Scenario};

pub struct Tunnel {
    owner: Box<Session>,
    unsent_requests: Vec<Input>,
    unanswered_requests: VecDeque<Request>,
    has_failed: bool,
}

impl Session {
    /// Forwards or redirects `request`. The next ones join it while they have the same owner.
    pub(super) fn forward_requests(&mut self, cluster: &Cluster, request: Request, is_first: bool) {
        (self.is_rerouted, self.connection.is_in_transaction) = (false, false);
        let (host, now, slot) = (self.connection.make_host(cluster), cluster.now, request.slot);
        let node = self.connection.node;
        let owner = cluster.find_known_owner(node, slot).unwrap();
        let later_slots = self.input.iter().map(|request| request.find_key_slot());
        let later_slots = later_slots.chain(self.has_fragment.then_some(None));
        let spec = request.get_spec();
        let forwarding = match request.is_transaction() {
            true => Forwarding::Forward,
            false => {
                self.pipeline.decide_forwarding(&host, (spec, slot), is_first, later_slots, now)
            }
        };
        match forwarding {
            Forwarding::Forward if !cluster.is_down(owner) => {}
            Forwarding::Forward | Forwarding::Redirect => {
                let cause = self.redirect_slot(cluster, slot);
                return self.reject_request(cluster, request, &cause.into(), Reply::Error);
            }
            Forwarding::RedirectToSelf => {
                let redirect = host.make_self_redirect(slot);
                self.pipeline.record_self_redirect(&host, slot, &redirect, now);
                return self.reject_request(cluster, request, &redirect.into(), Reply::Error);
            }
        }
        let may_join = self.pipeline.make_forwarding_filter(&host, now);
        let later_requests = std::iter::from_fn(|| {
            self.input.pop_front_if(|later| {
                !request.is_transaction()
                    && cluster.find_known_owner(node, later.slot) == Some(owner)
                    && may_join(later.get_spec(), later.slot, later.is_write())
            })
        });
        let requests = VecDeque::from_iter([request].into_iter().chain(later_requests));
        drop(may_join);
        self.pipeline.record_forwarding(&host, slot, request.is_transaction(), now);
        self.pipeline_end.withhold_redirect_for_tunnel(&self.pipeline, self.arrival, now);
        cluster.record_forwarding(node);
        let earlier_senders =
            self.senders.iter().filter(|_| self.applies(Safeguard::EarlierSenders));
        let senders = Vec::from_iter(earlier_senders.copied().chain([node]));
        for write in requests.iter().filter(|request| request.is_write()) {
            senders.iter().for_each(|&sender| cluster.record_intermediary(sender, write.slot));
        }
        let profile = *ClientIdentity::default().find_profile();
        let mut owner = Box::new(Self::new(Scenario { profile, ..self.scenario }, owner, now));
        owner.senders = senders;
        let behaviour = self.pipeline.get_owner_behaviour(host.get_profile());
        owner.pipeline.serve_tunnel(self.pipeline.get_hop_count() + 1, behaviour);
        let age = self.pipeline.find_forwarding_age(host.get_profile(), now);
        owner
            .pipeline
            .set_forwarding_age(age.filter(|_| self.applies(Safeguard::ForwardingAge)), now);
        self.operation = Some(Operation::Forward(Tunnel {
            owner,
            unsent_requests: requests.iter().copied().map(Input::Request).collect(),
            unanswered_requests: requests,
            has_failed: false,
        }));
    }

    fn redirect_slot(&mut self, cluster: &Cluster, slot: Slot) -> Refusal {
        let host = self.connection.make_host(cluster);
        let cause = host.find_redirect(slot).unwrap_or(Refusal::NoOwner { slot });
        self.pipeline.suspend_forwarding(slot, cluster.now);
        self.pipeline.refuse(&host, Some(SlotScope::One(slot)), &cause, cluster.now);
        cause
    }

    /// Returns `tunnel` while it has unanswered requests.
    pub(super) fn poll_tunnel(
        &mut self,
        cluster: &mut Cluster,
        mut tunnel: Tunnel,
    ) -> Option<Tunnel> {
        let owner = tunnel.owner.connection.node;
        tunnel.has_failed |= cluster.has_failed(owner);
        if cluster.is_pause_undetected(owner) {
            return Some(tunnel);
        } else if tunnel.has_failed {
            return self.await_takeover(cluster, tunnel);
        }
        for output in tunnel.owner.run_turn(cluster, &std::mem::take(&mut tunnel.unsent_requests)) {
            let Output::Reply(request, reply) = output else {
                self.is_closing = true;
                return None;
            };
            tunnel.unanswered_requests.pop_front();
            self.append_reply(cluster, request, reply);
        }
        // The owner's session does not outlive a failure of this node here.
        let requests = tunnel.owner.undelivered_writes.take_all();
        for &sender in &tunnel.owner.senders {
            cluster.record_undelivered_requests(sender, requests.clone());
        }
        Some(tunnel).filter(|tunnel| !tunnel.unanswered_requests.is_empty())
    }

    fn await_takeover(&mut self, cluster: &Cluster, mut tunnel: Tunnel) -> Option<Tunnel> {
        while let Some(&request) = tunnel.unanswered_requests.front() {
            let (slot, state) = (request.slot, cluster.get_slot(request.slot));
            if cluster.find_known_owner(self.connection.node, slot)
                == Some(tunnel.owner.connection.node)
                && self.applies(Safeguard::TakeoverInTunnel)
            {
                return Some(tunnel);
            }
            if state.takeover_time.is_none() || !self.applies(Safeguard::TakeoverInTunnel) {
                self.is_closing = true;
                break;
            }
            cluster.record_event("failed tunnel");
            let mut requests = tunnel.unanswered_requests.iter();
            let error = match requests.any(|other| other.slot == slot && other.is_write()) {
                true => CommandError::UnknownOutcome("The owner has failed".into()),
                false => self.redirect_slot(cluster, slot).into(),
            };
            tunnel.unanswered_requests.pop_front();
            self.append_reply(cluster, request, Reply::Error(error));
        }
        None
    }

    fn append_reply(&mut self, cluster: &Cluster, request: Request, reply: Reply) {
        let outcome = reply.find_error().map_or(Outcome::Completed, Outcome::from_error);
        if reply.find_redirect().is_some() {
            self.redirect_slot(cluster, request.slot);
        }
        let (host, scope) =
            (self.connection.make_host(cluster), (request.slot, request.is_write()));
        let error = self.pipeline.handle_forwarded_outcome(&host, scope, &outcome, cluster.now);
        error.iter().for_each(|error| self.report_redirect(cluster, request, error));
        self.push_output(Output::Reply(request, error.map_or(reply, Reply::Error)));
    }
}
