//! Applying a committed entry to the state.

use game::{Arrival, Effects, guard};
use group::Era;
use protocol::{Committed, Outcome, Refusal};
use wire::{ActionId, Bug, CellId, Contact, Malformed, Planted, PlayerId, World};

use super::{
    Applied, Child, Command, Delivery, Departure, Fact, FencingToken, Instance, Landing, Login, Proposal, Recall,
    Receipt, RequestKey, SIGNED_ACTION, Sequence, SessionRecord, Setting, Start, State, Timing, Traveller, Whereabouts,
    lodging, signed_form, tree,
};

impl State {
    /// An entry that cannot be read must not be passed over: no later one may be applied. Nor must one at which the game
    /// panics, and the state is then of no further use.
    pub fn apply(
        &mut self,
        world: &World,
        planted: Planted,
        entry: &group::Entry,
        out: &mut Applied,
    ) -> Result<(), Malformed> {
        guard::contain(Some(self.id()), || self.apply_proposal(world, planted, entry, out)).ok_or(Malformed)?
    }

    fn apply_proposal(
        &mut self,
        world: &World,
        planted: Planted,
        entry: &group::Entry,
        out: &mut Applied,
    ) -> Result<(), Malformed> {
        let Some(Proposal { tick, commands }) = Proposal::of(self.game.rules(), entry)? else { return Ok(()) };
        if commands.iter().any(|command| self.is_beyond(world, command)) {
            return Err(Malformed);
        }
        let setting = &mut Setting { world, planted, epoch: entry.epoch, out };
        self.cut_before(setting, tick, &commands);
        if commands.iter().any(|command| matches!(command, Command::DigestEvents)) {
            self.additions.event_digest.get_or_insert_default();
        }
        self.game.set_era(Era::of(entry.epoch));
        self.play(setting, None, |game, effects| game.advance(tick, effects));
        if setting.planted.has(Bug::PanicInRules) && self.proposals % 8 == 7 {
            guard::fail("advance", "planted");
        }
        self.border.expire_reservations(self.game.tick());
        for command in commands {
            self.obey(setting, command);
            setting.out.obeyed += 1;
        }
        self.proposals = self.proposals.wrapping_add(1);
        Ok(())
    }

    pub(super) fn obey(&mut self, setting: &mut Setting, command: Command) {
        if let Err(fact) = self.check_consent(setting.world, &command) {
            return setting.out.facts.push(*fact);
        }
        match command {
            Command::Act { token, key, sequence, mut action, .. } => {
                if setting.planted.has(Bug::MisapplyEntries) {
                    action = action.to_ascii_uppercase().into();
                }
                self.decide(setting, token, key, |cell, setting, player| {
                    cell.in_order(player, sequence, |cell| cell.act(setting, player, key.id, &action))
                })
            }
            Command::Depart { token, key, sequence, action, .. } => {
                self.decide(setting, token, key, |cell, setting, player| {
                    cell.in_order(player, sequence, |cell| cell.depart(setting, player, key, &action))
                })
            }
            Command::Abort { token, key, sequence, why, .. } => {
                self.decide(setting, token, key, |cell, setting, player| {
                    cell.in_order(player, sequence, |_| Some(abort(setting, why))).map(|_| Outcome::Refused { why })
                })
            }
            Command::UnorderedAct { token, key, action, .. } => {
                self.decide(setting, token, key, |cell, setting, player| cell.act(setting, player, key.id, &action))
            }
            Command::OldAct { token, key, action, signature } => {
                self.decide(setting, token, key, |cell, setting, player| {
                    let signed = |it| player.signed(SIGNED_ACTION, &signed_form(setting.world, key.id, &action), &it);
                    let counts = !cell.game.rules().inspect(&action).ok()?.signed || signature.is_some_and(signed);
                    counts.then(|| cell.act(setting, player, key.id, &action))?
                })
            }
            Command::UnorderedDepart { token, key, action, .. } | Command::OldDepart { token, key, action } => {
                self.decide(setting, token, key, |cell, setting, player| cell.depart(setting, player, key, &action));
            }
            Command::UnorderedAbort { token, key, why, .. } | Command::OldAbort { token, key, why } => {
                self.decide(setting, token, key, |_, setting, _| Some(abort(setting, why)));
            }
            Command::Login { player, login, asked, .. }
                if self.session(player.id).is_some_and(|(_, session)| session.login.bars(login)) =>
            {
                setting.out.facts.push(Fact::SessionOpened { player, login, asked })
            }
            Command::Login { player, login, asked, .. } | Command::OldLogin { player, login, asked } => {
                self.login(setting, player, login);
                setting.out.facts.push(Fact::SessionOpened { player, login, asked });
            }
            Command::Logout(token) => {
                if let Some(&player) = self.tokens.get(&token) {
                    self.play(setting, None, |game, effects| game.set_present(player, false, effects));
                }
            }
            Command::Register { player, login, start, .. } => {
                let first = Some(login).filter(|&it| !Login::default().bars(it)).unwrap_or_default();
                self.register(setting, player, first, start);
                setting.out.facts.push(Fact::SessionOpened { player, login, asked: 0 });
            }
            Command::OldRegister { player, login, start } => {
                self.register(setting, player, login, start);
                setting.out.facts.push(Fact::SessionOpened { player, login, asked: 0 });
            }
            Command::Reserve { player, from, id } => {
                let room = self.border.reserve(&self.game, player);
                setting.out.facts.push(Fact::Reserved { player, from, id, room });
            }
            Command::Arrive(from, delivery) => {
                let Delivery { number, floor, traveller, past } = *delivery;
                let (departure, player) = (Departure { number, epoch: traveller.epoch }, traveller.player);
                let receipt = self.border.receipt(from, number, &traveller);
                if receipt == Receipt::New {
                    if self.admit(setting, from, traveller).is_err() {
                        return setting.out.facts.push(Fact::Undeliverable { from, number });
                    }
                    self.border.take(from, departure, player, floor);
                    self.border.past.merge(from, departure, past);
                    self.make_room(setting);
                }
                setting.out.facts.push(Fact::Delivered { from, departure, player, receipt });
            }
            Command::Import(import) => self.import(setting, *import),
            Command::OldImport(import) => self.import(setting, (*import).into()),
            Command::Countersign(_) | Command::Cut { .. } | Command::DigestEvents => {}
            Command::Show(token) => setting.out.facts.extend(self.holder_of(token).map(Fact::Shown)),
            Command::Forget(number) => {
                if let Some((to, traveller)) = self.border.outbound.remove(&number)
                    && setting.planted.has(Bug::AbortAfterDeparture)
                    && number.is_multiple_of(8)
                {
                    _ = self.admit(setting, to, traveller);
                }
            }
            Command::Moved { player, to, teller } => {
                self.note_at_home(player, to);
                setting.out.facts.push(Fact::Noted { player, crossings: to.crossings, teller });
            }
            Command::Untrail(player, crossings) => self.border.untrail(player, crossings),
            Command::Date(player, era) => self.date(setting, player, era),
            Command::EndSearch(finding) => self.end_search(setting, *finding),
            Command::CreateChild(child, founders) => {
                if tree::parent(child) == Some(self.id())
                    && !self.children.contains_key(&child)
                    && self.may_be_founded_by(child, &founders)
                {
                    self.children.insert(child, Child { era: Era::of(setting.epoch), founders });
                    self.name_rules_of(child);
                    setting.out.facts.push(Fact::ChildCreated(child));
                }
            }
            Command::Adopt(child) => {
                if tree::parent(child) == Some(self.id()) {
                    self.children.entry(child).or_default();
                }
            }
            Command::Settle(child) => {
                self.children.entry(child).and_modify(|child| child.founders.clear());
                self.additions.births.remove(&child);
                self.end_dormancy(child);
            }
            Command::Crew(crew) => self.crew = crew,
            Command::OldPost(from, serial, posting) => self.take_posting(setting, from, serial, &(*posting).into()),
            Command::Post(from, serial, posting) => self.take_posting(setting, from, serial, &posting),
            Command::Mail(from, serial, mail) => {
                if self.homed.contains_key(&mail.to) && mail.is_from(from.id, setting.world) {
                    let breach = self.take_mail(from.id, &mail);
                    setting.out.facts.push(Fact::Posted(from, serial, breach));
                }
            }
            Command::Moderate { from, serial, date, submission } => {
                let result = self.moderate(setting, from.id, date, *submission);
                setting.out.facts.push(Fact::Moderated(from, serial, result));
            }
            Command::ListNewcomer { player, name, date } => {
                setting.out.facts.push(Fact::Listed(player, self.inbox.list(player.id, &name, date)))
            }
            Command::Thaw(ward, command) => {
                self.custody.obey(ward, command, setting.planted);
                setting.out.facts.push(Fact::Thaw(ward));
            }
            Command::Rebase(rules) => self.rebase(setting, rules),
            Command::Switch { order, signed_on } => self.switch(setting, *order, signed_on.map(|it| *it)),
            Command::OldUpgrade(next) => self.old_upgrade(setting, next),
            Command::OldSwitch(order) => self.old_switch(setting, *order),
            Command::Invites(change) => self.invites.apply(change),
            Command::InvitesOfFormat16(change) => self.invites.apply_as_format_16(change),
        }
    }

    /// For the lab: see `Peer::spoil`.
    pub fn spoil(&mut self, player: PlayerId, action: &[u8]) -> bool {
        self.game.act(player, action, &mut Effects::default()).is_ok()
    }

    /// Runs a step of the game, and numbers its events. The last of them answers `action`.
    pub(super) fn play<T>(
        &mut self,
        setting: &mut Setting,
        action: Option<ActionId>,
        step: impl FnOnce(&mut Instance, &mut Effects) -> T,
    ) -> T {
        let mut effects = Effects::default();
        let result = step(&mut self.game, &mut effects);
        let count = effects.events.len();
        for (number, (tick, event)) in (1..).zip(effects.events) {
            self.version = self.version.next();
            let action = action.filter(|_| number == count);
            let committed = Committed { version: self.version, tick, action, event };
            self.additions.event_digest = self.additions.event_digest.map(|it| it.followed_by(&committed));
            setting.out.events.push(committed);
        }
        setting.out.sealed.append(&mut effects.chunks);
        result
    }

    /// Gives an action its one outcome: the recorded one if there is one, or else that of `first_time`.
    fn decide(
        &mut self,
        setting: &mut Setting,
        token: FencingToken,
        key: RequestKey,
        first_time: impl FnOnce(&mut Self, &mut Setting, PlayerId) -> Option<Outcome>,
    ) {
        let player = self.tokens.get(&token).and_then(|&it| Some((it, self.contact(it)?)));
        let (mut outcome, mut evident) = (None, false);
        if let Some((player, _)) = player {
            outcome = match self.sessions[&player].1.recall(key) {
                Recall::Known(outcome) => Some(outcome),
                Recall::New => {
                    self.play(setting, None, |game, effects| game.set_present(player, true, effects));
                    let before = self.version;
                    let outcome = first_time(self, setting, player);
                    if let Some((outcome, (_, session))) = outcome.zip(self.sessions.get_mut(&player)) {
                        session.record(self.game.cell().platform(), key, outcome);
                    }
                    evident = self.version > before && self.sessions.contains_key(&player);
                    outcome
                }
            };
        }
        setting.out.facts.push(Fact::Acted { token, player, key, outcome, evident });
    }

    /// Lets `decide` give the outcome only if the action is due. An early one is not considered, and may come again.
    fn in_order(
        &mut self,
        player: PlayerId,
        sequence: Sequence,
        decide: impl FnOnce(&mut Self) -> Option<Outcome>,
    ) -> Option<Outcome> {
        let decided = &mut self.sessions.get_mut(&player)?.1.limits.decided;
        match sequence.timing(*decided) {
            Timing::Early => None,
            Timing::Overtaken => Some(Outcome::Refused { why: Refusal::Overtaken }),
            Timing::Due => {
                // First, since a departure takes the record with it.
                let before = std::mem::replace(decided, sequence.ordinal);
                let outcome = decide(self);
                if let (None, Some((_, session))) = (outcome, self.sessions.get_mut(&player)) {
                    session.limits.decided = before;
                }
                outcome
            }
        }
    }

    fn act(&mut self, setting: &mut Setting, player: PlayerId, id: ActionId, action: &[u8]) -> Option<Outcome> {
        let intent = self.game.rules().inspect(action).ok()?;
        if intent.since > self.rules_version() {
            return None;
        }
        let result = match intent.way {
            // A crossing that the rules allow goes by way of `Depart`.
            Some(_) => Err(self.game.cell().destination(player, action).err()?),
            None => self.play(setting, Some(id), |game, effects| game.act(player, action, effects)),
        };
        Some(result.map_or_else(|why| Outcome::AgainstRules { why }, |()| self.saved()))
    }

    fn saved(&self) -> Outcome {
        Outcome::Saved { cell: self.id(), version: self.version }
    }

    pub(super) fn depart(
        &mut self,
        setting: &mut Setting,
        player: PlayerId,
        key: RequestKey,
        action: &[u8],
    ) -> Option<Outcome> {
        let to = match self.game.destination(player, action)? {
            Ok(to) => to,
            Err(why) => return Some(Outcome::AgainstRules { why }),
        };
        self.send_away(setting, player, to, Some(key))?;
        Some(self.saved())
    }

    /// Begins a transfer, by the player's own action or without one. `None` if the avatar is not here.
    pub(super) fn send_away(
        &mut self,
        setting: &mut Setting,
        player: PlayerId,
        to: CellId,
        by: Option<RequestKey>,
    ) -> Option<()> {
        let (token, mut session) = self.sessions.remove(&player)?;
        let avatar = self.play(setting, by.map(|key| key.id), |game, effects| game.depart(player, to, effects));
        self.tokens.remove(&token);
        by.inspect(|&key| session.record(self.game.cell().platform(), key, self.saved()));
        session.crossings = session.crossings.saturating_add(1);
        if setting.planted.has(Bug::ForgetActionsAtBorder) {
            session.forget_actions();
        }

        let trail = Whereabouts { cell: to, crossings: session.crossings };
        if !self.note_at_home(player, trail) {
            self.border.trails.insert(player, trail);
        }
        let landing = Landing { beside: None, rules: self.rules_version() };
        let number = self.border.send(to, Traveller { player, avatar, session, landing, epoch: setting.epoch });
        setting.out.facts.push(Fact::Departed { player, number });
        Some(())
    }

    fn admit(&mut self, setting: &mut Setting, from: CellId, traveller: Traveller) -> Result<(), Malformed> {
        let Traveller { player, avatar, mut session, landing: Landing { beside, rules }, .. } = traveller;
        if rules > self.rules_version() {
            return Err(Malformed);
        }
        // After a loss it may meet a copy of itself, which its home may name.
        session.crossings = session.crossings.max(self.session(player).map_or(0, |(_, copy)| copy.crossings));
        self.play(setting, None, |game, effects| {
            game.arrive(Arrival { player, avatar: &avatar, rules, from, beside }, effects)
        })?;
        self.border.end_journey(player);
        self.note_at_home(player, Whereabouts { cell: self.id(), crossings: session.crossings });
        self.issue_token(player, session);
        setting.out.facts.push(Fact::Arrived(player));
        Ok(())
    }

    /// Gives an avatar a fencing token that no command has named yet. Commands that name its old one no longer count.
    pub fn issue_token(&mut self, player: PlayerId, session: SessionRecord) {
        let token = self.next_token.advance();
        self.tokens.insert(token, player);
        if let Some((old, _)) = self.sessions.insert(player, (token, session)) {
            self.tokens.remove(&old);
        }
    }

    fn login(&mut self, setting: &mut Setting, player: Contact, login: Login) {
        let Some((_, session)) = self.sessions.get_mut(&player.id) else { return };
        if session.login.fences(login) {
            return;
        }
        (session.addr, session.via) = (player.addr, player.via);
        if session.login != login {
            let session = session.under(login);
            self.issue_token(player.id, session);
        }
        self.play(setting, None, |game, effects| game.set_present(player.id, true, effects));
    }

    pub(super) fn register(&mut self, setting: &mut Setting, player: Contact, login: Login, start: Start) {
        let home = tree::home_of(setting.world, player.id) == self.id();
        let is_full = self.homed.len() >= lodging::MAX_HOMED;
        if !home
            || is_full
            || !setting.world.admission.admits(player.id)
            || self.homed.contains_key(&player.id)
            || !setting.world.contains(start.cell)
        {
            return;
        }
        self.homed.insert(player.id, Whereabouts { cell: start.cell, crossings: 0 });
        self.make_avatar(setting, player, login, start, 0);
    }

    pub(super) fn make_avatar(
        &mut self,
        setting: &mut Setting,
        player: Contact,
        login: Login,
        start: Start,
        crossings: u64,
    ) {
        let avatar = self.game.rules().avatar(player.id, &start.name);
        let session = SessionRecord { via: player.via, crossings, ..SessionRecord::new(login, player.addr) };
        let landing = Landing { beside: start.beside, rules: 0 };
        let traveller = Traveller { player: player.id, avatar, session, landing, epoch: setting.epoch };
        if start.cell == self.id() {
            self.admit(setting, start.cell, traveller).expect("a game reads the avatars that it makes");
            self.make_room(setting);
        } else {
            let number = self.border.send(start.cell, traveller);
            setting.out.facts.push(Fact::Departed { player: player.id, number });
        }
    }

    /// Returns whether this is the avatar's home.
    pub(super) fn note_at_home(&mut self, player: PlayerId, seen: Whereabouts) -> bool {
        let Some(known) = self.homed.get_mut(&player) else { return false };
        if seen.crossings > known.crossings {
            self.border.traces.note_stay(player, known.cell);
            *known = seen;
        }
        true
    }
}

fn abort(setting: &mut Setting, why: Refusal) -> Outcome {
    setting
        .out
        .facts
        .extend((!matches!(why, Refusal::LeftTheCell | Refusal::Overloaded | Refusal::Bug)).then_some(Fact::Aborted));
    Outcome::Refused { why }
}
