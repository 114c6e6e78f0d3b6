"""Checks that no answer of the larger game was wrong. They have the form of those in safety.py."""

from collections import Counter, defaultdict

from mirror import ids


def asked(h, kind):
    return [q for q in h.questions.values() if q.sent["m"]["type"] == kind]


def is_audited(h):
    return h.final and len(h.final) == h.notes["final"][0]["cells"]


def versions_are_given_once(h):
    """No two actions are acknowledged as the same event, whether or not anybody saw it."""
    given = {}
    for action in h.actions.values():
        for request in action.answered("saved"):
            h.examined["versions_are_given_once"] += 1
            first = given.setdefault((request.outcome[1]["cell"], request.outcome[1]["version"]), request.reply)
            if first["m"]["id"] != action.id:
                yield f"actions {first['m']['id']} and {action.id} were both saved as {request.outcome[1]}", first, request.reply


def players_have_what_the_ledgers_say(h):
    """At the end a player's cell, satchel and home are those of the audits, and nobody owns two islands."""
    if not is_audited(h):
        return
    owned = defaultdict(list)
    for cell, entry in h.final.items():
        if home := entry["m"]["audit"]["view"]["homestead"]:
            owned[home["owner"]["player"]].append(cell)
    for q in asked(h, "look"):
        if q.sent["i"] > h.notes["final"][0]["i"] and q.reply and (scene := q.reply["m"].get("scene")):
            h.examined["players_have_what_the_ledgers_say"] += 1
            key, satchel, audit = q.reply["player"], scene["satchel"], h.final[scene["cell"]]
            has = {item["id"] for item, place in audit["m"]["audit"]["ledger"]["items"] if place == {"avatar": {"player": key}}}
            if key not in audit["m"]["audit"]["ledger"]["avatars"] or has != ids(satchel["items"] + [c["item"] for c in satchel["crafts"]]):
                yield f"{q.reply['peer']}'s last look differs from the ledger of cell {scene['cell']}", q.reply, audit
            if owned[key] != [satchel["home"]] * (satchel["home"] is not None):
                yield f"{q.reply['peer']}'s home is {satchel['home']}, but it owns {owned[key]}", q.reply


def letters_arrive_once(h):
    """No mailbox has a letter twice, or one that nobody sent. At the end it has each confirmed one, unless eight newer ones came."""
    posts = {}
    for q in asked(h, "post"):
        text = q.sent["m"]["action"]["letter"]["letter"]["text"]
        is_confirmed = q.reply and q.reply["m"]["type"] == "posted" and not q.reply["m"]["breach"]
        if is_confirmed or (q.sent["player"], q.sent["m"]["to"], text) not in posts:
            posts[q.sent["player"], q.sent["m"]["to"], text] = is_confirmed and q.reply
    for q in asked(h, "peek"):
        if "cell" in q.sent["m"] or not q.reply or "glimpse" not in q.reply["m"]:
            continue
        me = q.sent["player"]
        box = {f["player"]: [letter["text"] for letter in f["received"]] for f in q.reply["m"]["glimpse"]["friends"]}
        for sender, texts in box.items():
            if len(set(texts)) < len(texts) or any((sender, me, text) not in posts for text in texts):
                yield f"{q.sent['peer']}'s mailbox has {texts}", q.reply
        if h.notes["final"] and q.sent["i"] > h.notes["final"][0]["i"]:
            for (sender, to, text), reply in posts.items():
                if to == me and reply:
                    h.examined["letters_arrive_once"] += 1
                    newer = sum(int(other.split()[1]) > int(text.split()[1]) for other in box.get(sender, ()))
                    if text not in box.get(sender, ()) and newer < 8:
                        yield f"{text} was confirmed, and is not in {q.sent['peer']}'s mailbox", reply, q.reply


def peeks_are_history(h):
    """A peek is marked stale, is no later than the end, and has the buildings and owner that the cell had at its version."""
    outline = lambda view: ([(b["id"], b["design"]) for b in view["buildings"]], view["homestead"] and view["homestead"]["owner"]["player"])
    states = {(state["cell"], state["version"]): (entry, state) for entry, state in h.states()}
    for q in asked(h, "peek"):
        if q.reply and (scene := q.reply["m"].get("glimpse")) and "cell" in q.sent["m"]:
            h.examined["peeks_are_history"] += 1
            final, known = h.final.get(scene["cell"]), states.get((scene["cell"], scene["version"]))
            if not scene["stale"] or scene["cell"] != q.sent["m"]["cell"] or (final and final["m"]["audit"]["version"] < scene["version"]):
                yield f"a peek at cell {q.sent['m']['cell']} is unmarked, of another cell, or beyond the end", q.reply
            if known and outline(known[1]["view"]) != outline(scene["view"]):
                yield f"a peek at {scene['cell']}@{scene['version']} shows what the cell never had", known[0], q.reply


def no_alarms_and_one_coordinator(h):
    leaders = {}
    for note in h.notes["survey"]:
        for cell, epoch, name in note["coordinators"]:
            h.examined["no_alarms_and_one_coordinator"] += 1
            if leaders.setdefault((cell, epoch), name) != name:
                yield f"cell {cell} has {name} and {leaders[cell, epoch]} as coordinators of epoch {epoch}", note
    for note in {(n["peer"], str(n["alarms"])): n for n in reversed(h.notes["alarm"])}.values():
        yield f"{note['peer']} raised {note['alarms']}", note


def the_expelled_do_not_play(h):
    for begin, end in h.spans("expelled"):
        h.examined["the_expelled_do_not_play"] += len(begin["peers"])
        for action in h.actions.values():
            if action.sent["peer"] in begin["peers"] and begin["i"] < action.sent["i"] < end["i"]:
                for request in action.answered("saved"):
                    if request.reply["i"] < end["i"]:
                        yield f"{action.sent['peer']} saved action {action.id} after its expulsion", begin, request.reply


def backups_hold_the_world(h):
    """A new world has no avatar or item twice, no item beside its product, and after exit code 0 all that was saved before."""
    for (begin, end), new in zip(h.spans("backup"), h.notes["refounded"]):
        h.examined["backups_hold_the_world"] += 1
        items, written = set(new["items"]), set(new["written"])
        twice = [x for part in ("avatars", "items", "written") for x, n in Counter(new[part]).items() if n > 1]
        if twice or new["unread"] or items & set(new["new_items"]):
            yield f"twice: {twice}; unread cells: {new['unread']}; ids used again: {items & set(new['new_items'])}", new
        for entry, _, e in h.named("craft_begun"):
            if e["item"]["id"] in items and ids(e["used"]) & items:
                yield f"item {e['item']['id']} is beside what it was made of", entry, new
        if not new["is_whole"]:
            continue
        before = [a for a in h.actions.values() if any(r.reply["i"] < begin["i"] for r in a.answered("saved"))]
        absent = {a.sent["player"] for a in before} - set(new["avatars"])
        if (lost := [a.id for a in before if a.name == "write" and a.id not in written]) or absent:
            yield f"writings {lost[:9]} and avatars {absent} were saved before the backup, and are not in it", begin, new
        made = {e["item"]["id"] for entry, _, e in h.named("gathered", "craft_begun") if entry["i"] < begin["i"]}
        lasting = {item["id"] for e in h.audits if h.questions[e["m"]["tag"]].sent["i"] > end["i"] for item, _ in e["m"]["audit"]["ledger"]["items"]}
        if lost := sorted(made & lasting - items):
            yield f"items {lost[:9]} existed before and after the backup, and are not in it", begin, new


def backups_are_one_cut(h):
    """A whole backup that has a player's writing has each that was saved for that player before it was sent, in whatever cell."""
    for (begin, _), new in zip(h.spans("backup"), h.notes["refounded"]):
        written, lacking = set(new["written"]), {}
        for action in (a for a in h.actions.values() if new["is_whole"] and a.name == "write"):
            player, saved = action.sent["player"], action.answered("saved")
            if action.id in written:
                h.examined["backups_are_one_cut"] += action.sent["i"] > begin["i"]  # The earlier ones must all be there anyway.
                if (ack := lacking.get(player)) and ack["i"] < action.sent["i"]:
                    yield f"a backup has writing {action.id}, but not the earlier {ack['m']['id']}", ack, action.sent, new
            elif saved:
                lacking.setdefault(player, saved[0].reply)


def peeks_never_go_backward(h):
    """A peek that is asked for after another was answered, on one connection, is no older."""
    shown = defaultdict(list)
    for q in asked(h, "peek"):
        if q.reply and (scene := q.reply["m"].get("glimpse")):
            earlier = shown[q.sent["c"], scene["cell"]]
            h.examined["peeks_never_go_backward"] += bool(earlier)
            if later := [e for e in earlier if e["i"] < q.sent["i"] and e["m"]["glimpse"]["version"] > scene["version"]]:
                yield f"a peek at cell {scene['cell']} went back to version {scene['version']}", later[-1], q.reply
            earlier.append(q.reply)


def epochs_only_rise(h):
    """Of two unmarked looks at a cell, by anybody, the one that was asked for after the other was answered has no lower epoch."""
    looks = [q for q in asked(h, "look") if q.reply and "scene" in q.reply["m"] and not q.reply["m"]["scene"]["stale"]]
    highest = {}
    for entry, q in sorted([(e, q) for q in looks for e in (q.sent, q.reply)], key=lambda pair: pair[0]["i"]):
        scene = q.reply["m"]["scene"]
        epoch, source = highest.get(scene["cell"], (0, None))
        if entry is q.sent:
            h.examined["epochs_only_rise"] += 1
            if scene["epoch"] < epoch:
                yield f"cell {scene['cell']} went from epoch {epoch} back to {scene['epoch']}", source, q.reply
        elif scene["epoch"] > epoch:
            highest[scene["cell"]] = (scene["epoch"], entry)


CHECKS = [
    versions_are_given_once, players_have_what_the_ledgers_say, letters_arrive_once, peeks_are_history,
    peeks_never_go_backward, epochs_only_rise, no_alarms_and_one_coordinator, the_expelled_do_not_play, backups_hold_the_world,
    backups_are_one_cut,
]  # fmt: skip
