// Generated from the Rust sources by `cargo xtask types`. Do not edit.

import type { Breach, Catalog, Refusal, Staleness, Trouble } from "./types";

export const API_VERSION = 2;

export const FREE_IDS = 6755399441055744;

export const TICKS_PER_SECOND = 10;

export const limits = {
  "DAY_TICKS": 12000,
  "FESTIVAL_TICKS": 6000,
  "FIRST_FRUIT_TICKS": 100,
  "GRAINS_A_STEP": 4,
  "ISLAND_RADIUS": 96,
  "LANDING_REACH": 16,
  "MAX_BRUSH": 8,
  "MAX_CARRIED": 40,
  "MAX_CHAT": 64,
  "MAX_CHESTS": 6,
  "MAX_CRAFTS": 4,
  "MAX_DABS": 16,
  "MAX_INSCRIPTION": 256,
  "MAX_NAME": 20,
  "MAX_RIPE": 6,
  "MAX_SAY": 240,
  "MAX_STROKE": 64,
  "MAX_TRADED": 8,
  "MAX_UNSETTLED": 4096,
  "MAX_WIND": 250,
  "MAX_YIELDING": 6,
  "MURAL_SIZE": 7,
  "NIGHT_TICKS": 4000,
  "NODE_SIZE": 5,
  "OFFER_TICKS": 1200,
  "PATCH_STEPS": 16,
  "REACH": 8,
  "REGROW_TICKS": 600,
  "ROAM_STEPS": 22,
  "ROAM_TICKS": 400,
  "SETTLE_AT": 192,
  "SHORE_SWING": 31,
  "TILE_STEPS": 4,
  "WALK_SPEED": 2,
  "YIELD_PER_AVATAR": 10
};

export const MURAL_SPOT = {
  "x": 110,
  "y": 106
};

export const breaches: Record<Breach, string> = {
  "already_made": "that has been made into something already. Collect what is finished",
  "already_settled": "that ground has been settled meanwhile",
  "already_shared": "that player is a keeper already",
  "already_there": "you are already there",
  "bad_offer": "an offer needs something in it: up to 8 things on each side, and none twice",
  "becalmed": "you have too little wind to sail so far. Uncork a breeze, or cross island by island",
  "chest_full": "that chest is full",
  "depleted": "nothing is left to gather there. It grows back within a minute",
  "does_not_grow": "that does not grow in a garden",
  "edge_of_world": "there is only open sky that way",
  "empty": "that is empty",
  "gone": "that is no longer there",
  "hands_full": "you are already crafting 4 things. Wait for one to finish",
  "has_homestead": "you have a homestead already. Sail home and abandon it first",
  "hiding": "that creature is not about at this hour",
  "letter_too_old": "the mailbox can no longer tell whether it has had a letter of that date. If this one is new, write it again",
  "logbook_full": "this island's logbook is full. Write on another island",
  "mailbox_full": "that mailbox has no room for another friend, or for more of your letters until they are read",
  "malformed": "that is no action of this game",
  "missing_items": "you do not have all that this takes",
  "needs_moderator": "that is not done by an avatar, but by a moderator's intervention",
  "needs_posting": "that is not done on an island, but posted",
  "needs_tool": "that is too hard for what you carry. Craft a better pick",
  "needs_transfer": "a crossing takes two cells, and cannot be done by one alone",
  "needs_workshop": "that can be made only on an island with the right workshop, fully built",
  "no_homestead": "that can be done only on a homestead. Claim a wild island",
  "no_recipe": "that cannot be crafted. Gather it, or trade for it",
  "no_such_building": "there is no such building on this island",
  "no_such_chest": "there is no such chest on this island",
  "no_such_entry": "that page has no such entry, or has changed. Read the logbook again",
  "no_such_node": "that does not grow on this island",
  "no_such_offer": "that offer no longer stands",
  "no_such_partner": "there is no such other player on this island",
  "not_carried": "you are not carrying that",
  "not_empty": "take everything out of it first",
  "not_for_sale": "that is not for sale at that price",
  "not_here": "you are not on this island",
  "not_in_catalog": "this world's catalog has no such thing; `driftmoor tables` lists what it has",
  "not_owner": "only the homestead's owner may do that",
  "not_ripe": "nothing is ready there yet",
  "not_wanted": "that is of no use here just now",
  "not_wild": "an island can be claimed only while you are alone on it, and nothing but cairns stand there",
  "not_your_offer": "that offer is meant for somebody else",
  "not_yours": "this is somebody's homestead. Ask them to share it, or cross to another island",
  "partner_full": "the other player cannot carry that much",
  "satchel_full": "you can carry only 40 things. Build with some, or put them in a chest",
  "site_taken": "something else stands there",
  "still_working": "that takes longer. Stand beside it until the work is done",
  "too_far": "that is too far away. Walk up to it",
  "too_long": "that is too long. Shorten it",
  "too_many_buildings": "a homestead has room for only 40 buildings. Remove one",
  "too_many_chests": "this island has no room for another building that holds things",
  "too_many_friends": "a homestead can be shared with only 8 friends",
  "too_many_yielding": "only 6 buildings of a homestead can yield. Remove one, or trade for what it would make",
  "too_talkative": "you are talking too fast. Wait a moment",
  "unprintable": "that must be one line of plain text, without control characters",
  "unsettled": "the ground must be settled before it is shaped any more"
};

export const refusals: Record<Refusal, string> = {
  "bug": "that met a bug in the game's rules, and changed nothing",
  "destination_full": "the cell that you were going to is full; you are still where you were",
  "destination_unavailable": "the cell that you were going to does not answer; you are still where you were",
  "id_taken": "this id is another request's, or too far from the last; act again with one just above `last_action`",
  "left_the_cell": "you had left the cell that this was meant for",
  "no_majority": "the cell cannot reach a majority of its hosts; try again when it is no longer stale",
  "not_in_play": "your avatar is not in play yet; try again once you can see its cell",
  "on_probation": "you are on probation, and can do that once a moderator has approved of you",
  "overloaded": "too many actions are waiting, or a host's disk has no room for this; slow down and try again",
  "overtaken": "this got through only after a later action of yours; act again if you still want it",
  "playing_elsewhere": "this key has logged in somewhere else; restart this peer to play here again",
  "too_long": "that is longer than any action may be",
  "too_new": "that comes with a later release, whose rules this cell has not taken up yet",
  "too_old": "this world has gone on to a later release; start that on the same folder, and you have lost nothing"
};

export const stalenesses: Record<Staleness, string> = {
  "no_majority": "most of the peers that host this cell are away; it resumes by itself when they return",
  "out_of_touch": "this peer has not heard from the cell's hosts lately; it keeps trying"
};

export const troubles: Record<Trouble, string> = {
  "bug": "the game's rules have a bug. What met it was refused or begun again, and play goes on. Report the bug",
  "chunk_lost": "a page, mural or patch of ground is damaged, and no peer that is online has it. The rest of the cell is safe. Ask friends who have played there to come online, or restore the file from a backup of the `chunks` folder",
  "disputed": "the hosts' copies differ, and no majority shows which is right. Test both machines' memory, and report a bug if that is sound. Two hosts save nothing more until both have been restarted",
  "diverged": "this peer's copy differed from that of most hosts, so it stopped using it, and they replace it. Test this machine's memory, and report a bug if that is sound",
  "forked": "there are two histories, most likely because a whole disk was rolled back. They are never merged. Agree which to keep, and have those who hold the other join afresh, with the same key in a new folder",
  "halted_by_bug": "a bug in the game's rules has halted this peer's copy. Nothing is lost, and a mended program resumes the cell. Report the bug",
  "uncompared": "this peer's copy is too old to compare with the others', so nothing shows whether it has play that they lack. It is kept. Unless a disk was rolled back while you were away, nothing is lost",
  "unreadable": "this peer could not read its copy, and stopped using it. The other hosts, if they can read theirs, replace it. Check that all run the same release"
};

export const builtInCatalog: Catalog = {
  "kinds": [
    {
      "id": "driftwood",
      "name": "Driftwood",
      "about": "Blown in from a forest that nobody has found.",
      "grows": null,
      "takes": 25,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "floatstone",
      "name": "Floatstone",
      "about": "What keeps the islands up. Hold on to it.",
      "grows": null,
      "takes": 25,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "skyflax",
      "name": "Skyflax",
      "about": "Blue flowers on stems as strong as wire.",
      "grows": "moonsilk",
      "takes": 80,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "sunberry",
      "name": "Sunberry",
      "about": "Still warm long after dusk.",
      "grows": "sunmelon",
      "takes": 80,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "amber",
      "name": "Amber",
      "about": "Wept by the trees when the wind tells a sad one.",
      "grows": null,
      "takes": 100,
      "hardness": 1,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "glowcap",
      "name": "Glowcap",
      "about": "A mushroom to read by.",
      "grows": "starcap",
      "takes": 80,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "copper",
      "name": "Copper",
      "about": "Green where the rain has been at it.",
      "grows": null,
      "takes": 100,
      "hardness": 1,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "stormglass",
      "name": "Stormglass",
      "about": "Left where lightning struck twice.",
      "grows": null,
      "takes": 100,
      "hardness": 1,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "rime",
      "name": "Rime Crystal",
      "about": "Ice from so high up that it forgot how to melt.",
      "grows": null,
      "takes": 100,
      "hardness": 1,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "cloudwool",
      "name": "Cloudwool",
      "about": "Snagged on the peaks by passing weather.",
      "grows": null,
      "takes": 80,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "ember",
      "name": "Everember",
      "about": "It has been about to go out for a thousand years.",
      "grows": null,
      "takes": 80,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "star_iron",
      "name": "Star Iron",
      "about": "Fell from further up still.",
      "grows": null,
      "takes": 100,
      "hardness": 2,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "reed",
      "name": "Singing Reed",
      "about": "Each knows one note.",
      "grows": "songwood",
      "takes": 80,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "pearl",
      "name": "Mist Pearl",
      "about": "A whole morning's fog, rolled small.",
      "grows": null,
      "takes": 100,
      "hardness": 1,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "plank",
      "name": "Plank",
      "about": "Where most things start.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "brick",
      "name": "Floatbrick",
      "about": "Mortar holds it down.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "rope",
      "name": "Rope",
      "about": "Never let go of both ends.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "tart",
      "name": "Sunberry Tart",
      "about": "Makes a house a home.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "lantern",
      "name": "Lantern",
      "about": "Needs watering, not oil.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "coil",
      "name": "Storm Coil",
      "about": "Hums before rain.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "cloak",
      "name": "Frost Cloak",
      "about": "Cold only on the outside.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "gear",
      "name": "Star Gear",
      "about": "Turns with the sky.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "chime",
      "name": "Wind Chime",
      "about": "Three notes, never in that order.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "sailcloth",
      "name": "Sailcloth",
      "about": "Pulls even in a calm.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "lens",
      "name": "Lens",
      "about": "Brings the far islands near.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "kite",
      "name": "Kite",
      "about": "Flies down as happily as up.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "compass",
      "name": "Drift Compass",
      "about": "Points to where home is today.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "skyheart",
      "name": "Skyheart",
      "about": "A small dawn that can be carried.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "moonsilk",
      "name": "Moonsilk",
      "about": "What skyflax comes to, when somebody looks after it.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "sunmelon",
      "name": "Sunmelon",
      "about": "A sunberry that was never told to stop.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "starcap",
      "name": "Starcap",
      "about": "No two have the same constellation.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "songwood",
      "name": "Songwood",
      "about": "A reed that has learned the whole tune.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "cloudflour",
      "name": "Cloudflour",
      "about": "Needs no yeast.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "spice",
      "name": "Far Spice",
      "about": "From beyond the edge of the chart.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "stardust",
      "name": "Stardust",
      "about": "Wiped off the lens each morning.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "feast",
      "name": "Sky Feast",
      "about": "Serves an island.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "aurora",
      "name": "Aurora Cloth",
      "about": "Never the same colour twice.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "harp",
      "name": "Night Harp",
      "about": "Plays what the stars are doing.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "stone_pick",
      "name": "Stone Pick",
      "about": "Tries to float off between strokes.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 1,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "copper_pick",
      "name": "Copper Pick",
      "about": "Rings like a bell on a good seam.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 2,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "star_pick",
      "name": "Star Pick",
      "about": "Remembers falling, and likes it.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 3,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "down",
      "name": "Puffling Down",
      "about": "Lighter than the air around it.",
      "grows": null,
      "takes": 50,
      "hardness": 0,
      "power": 0,
      "creature": {
        "name": "Puffling",
        "hours": "day"
      },
      "wind": 0,
      "festive": false
    },
    {
      "id": "mothdust",
      "name": "Moth Dust",
      "about": "Sneeze, and see stars.",
      "grows": null,
      "takes": 50,
      "hardness": 0,
      "power": 0,
      "creature": {
        "name": "Lantern Moth",
        "hours": "night"
      },
      "wind": 0,
      "festive": false
    },
    {
      "id": "breeze",
      "name": "Bottled Breeze",
      "about": "Uncork it, and sail five leagues.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 5,
      "festive": false
    },
    {
      "id": "fireworks",
      "name": "Fireworks",
      "about": "Light them to call a festival.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": true
    },
    {
      "id": "gale",
      "name": "Bottled Gale",
      "about": "Uncork it, and sail thirty leagues.",
      "grows": null,
      "takes": 0,
      "hardness": 0,
      "power": 0,
      "creature": null,
      "wind": 30,
      "festive": false
    },
    {
      "id": "sunstone",
      "name": "Sunstone",
      "about": "Noon, kept for later.",
      "grows": null,
      "takes": 300,
      "hardness": 3,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "jade",
      "name": "Root Jade",
      "about": "What the oldest trees stand on.",
      "grows": null,
      "takes": 300,
      "hardness": 3,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "opal",
      "name": "Thunder Opal",
      "about": "Count the seconds after it flashes.",
      "grows": null,
      "takes": 300,
      "hardness": 3,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "sapphire",
      "name": "Frost Sapphire",
      "about": "The blue that the sky is copied from.",
      "grows": null,
      "takes": 300,
      "hardness": 3,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "ruby",
      "name": "Hearth Ruby",
      "about": "Warms a pocket all winter.",
      "grows": null,
      "takes": 300,
      "hardness": 3,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    },
    {
      "id": "moonstone",
      "name": "Moonstone",
      "about": "Waxes and wanes a little.",
      "grows": null,
      "takes": 300,
      "hardness": 3,
      "power": 0,
      "creature": null,
      "wind": 0,
      "festive": false
    }
  ],
  "recipes": [
    {
      "makes": "plank",
      "cost": {
        "kinds": [
          "driftwood",
          "driftwood"
        ],
        "any": 0
      },
      "ticks": 15,
      "needs": null
    },
    {
      "makes": "brick",
      "cost": {
        "kinds": [
          "floatstone",
          "floatstone"
        ],
        "any": 0
      },
      "ticks": 15,
      "needs": null
    },
    {
      "makes": "rope",
      "cost": {
        "kinds": [
          "skyflax",
          "skyflax"
        ],
        "any": 0
      },
      "ticks": 20,
      "needs": null
    },
    {
      "makes": "tart",
      "cost": {
        "kinds": [
          "driftwood",
          "sunberry",
          "sunberry"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": null
    },
    {
      "makes": "lantern",
      "cost": {
        "kinds": [
          "amber",
          "glowcap"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": null
    },
    {
      "makes": "coil",
      "cost": {
        "kinds": [
          "copper",
          "stormglass"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": "workbench"
    },
    {
      "makes": "cloak",
      "cost": {
        "kinds": [
          "cloudwool",
          "cloudwool",
          "rime"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": null
    },
    {
      "makes": "gear",
      "cost": {
        "kinds": [
          "ember",
          "star_iron"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": "workbench"
    },
    {
      "makes": "chime",
      "cost": {
        "kinds": [
          "pearl",
          "reed",
          "reed"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": null
    },
    {
      "makes": "sailcloth",
      "cost": {
        "kinds": [
          "cloudwool",
          "skyflax"
        ],
        "any": 0
      },
      "ticks": 40,
      "needs": null
    },
    {
      "makes": "lens",
      "cost": {
        "kinds": [
          "rime",
          "stormglass"
        ],
        "any": 0
      },
      "ticks": 40,
      "needs": "workbench"
    },
    {
      "makes": "kite",
      "cost": {
        "kinds": [
          "amber",
          "reed",
          "rope"
        ],
        "any": 0
      },
      "ticks": 40,
      "needs": null
    },
    {
      "makes": "compass",
      "cost": {
        "kinds": [
          "copper",
          "pearl",
          "star_iron"
        ],
        "any": 0
      },
      "ticks": 60,
      "needs": "workbench"
    },
    {
      "makes": "skyheart",
      "cost": {
        "kinds": [
          "coil",
          "gear",
          "lantern",
          "lens"
        ],
        "any": 0
      },
      "ticks": 100,
      "needs": "forge"
    },
    {
      "makes": "feast",
      "cost": {
        "kinds": [
          "cloudflour",
          "cloudflour",
          "spice",
          "sunmelon",
          "sunmelon"
        ],
        "any": 0
      },
      "ticks": 100,
      "needs": null
    },
    {
      "makes": "aurora",
      "cost": {
        "kinds": [
          "moonsilk",
          "moonsilk",
          "moonsilk",
          "spice",
          "stardust"
        ],
        "any": 0
      },
      "ticks": 100,
      "needs": null
    },
    {
      "makes": "harp",
      "cost": {
        "kinds": [
          "songwood",
          "songwood",
          "starcap",
          "starcap",
          "stardust"
        ],
        "any": 0
      },
      "ticks": 100,
      "needs": null
    },
    {
      "makes": "stone_pick",
      "cost": {
        "kinds": [
          "floatstone",
          "floatstone",
          "plank"
        ],
        "any": 0
      },
      "ticks": 30,
      "needs": null
    },
    {
      "makes": "copper_pick",
      "cost": {
        "kinds": [
          "copper",
          "copper",
          "copper",
          "copper",
          "copper",
          "copper",
          "plank",
          "plank",
          "rope"
        ],
        "any": 0
      },
      "ticks": 60,
      "needs": "workbench"
    },
    {
      "makes": "star_pick",
      "cost": {
        "kinds": [
          "amber",
          "amber",
          "coil",
          "coil",
          "gear",
          "gear",
          "gear",
          "gear",
          "lens"
        ],
        "any": 0
      },
      "ticks": 100,
      "needs": "forge"
    },
    {
      "makes": "breeze",
      "cost": {
        "kinds": [
          "down",
          "down",
          "down",
          "floatstone"
        ],
        "any": 0
      },
      "ticks": 20,
      "needs": null
    },
    {
      "makes": "fireworks",
      "cost": {
        "kinds": [
          "down",
          "down",
          "driftwood",
          "driftwood",
          "floatstone",
          "floatstone"
        ],
        "any": 0
      },
      "ticks": 50,
      "needs": null
    },
    {
      "makes": "gale",
      "cost": {
        "kinds": [
          "breeze",
          "breeze",
          "mothdust",
          "mothdust",
          "mothdust",
          "mothdust"
        ],
        "any": 0
      },
      "ticks": 50,
      "needs": "workbench"
    }
  ],
  "biomes": [
    {
      "id": "meadow",
      "name": "Cloudmeadow",
      "resources": [
        "driftwood",
        "floatstone",
        "skyflax",
        "sunberry"
      ],
      "vein": "sunstone"
    },
    {
      "id": "forest",
      "name": "Whisperwood",
      "resources": [
        "driftwood",
        "floatstone",
        "amber",
        "glowcap"
      ],
      "vein": "jade"
    },
    {
      "id": "crag",
      "name": "Thundercrag",
      "resources": [
        "driftwood",
        "floatstone",
        "copper",
        "stormglass"
      ],
      "vein": "opal"
    },
    {
      "id": "frost",
      "name": "Frostspire",
      "resources": [
        "driftwood",
        "floatstone",
        "rime",
        "cloudwool"
      ],
      "vein": "sapphire"
    },
    {
      "id": "ember",
      "name": "Emberfell",
      "resources": [
        "driftwood",
        "floatstone",
        "ember",
        "star_iron"
      ],
      "vein": "ruby"
    },
    {
      "id": "marsh",
      "name": "Mirrormere",
      "resources": [
        "driftwood",
        "floatstone",
        "reed",
        "pearl"
      ],
      "vein": "moonstone"
    }
  ],
  "designs": [
    {
      "id": "cairn",
      "name": "Cairn",
      "about": "Somebody was here.",
      "cost": {
        "kinds": [],
        "any": 1
      },
      "holds": 0,
      "rank": 0,
      "size": 2,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "signpost",
      "name": "Signpost",
      "about": "Every way is the edge.",
      "cost": {
        "kinds": [
          "plank"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 1,
      "size": 2,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "campfire",
      "name": "Campfire",
      "about": "Strangers sit down at it.",
      "cost": {
        "kinds": [
          "driftwood",
          "driftwood",
          "floatstone"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 1,
      "size": 3,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "chest",
      "name": "Chest",
      "about": "On common land anyone may take from it. At home it is locked.",
      "cost": {
        "kinds": [
          "driftwood",
          "plank"
        ],
        "any": 0
      },
      "holds": 12,
      "rank": 1,
      "size": 3,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "shrine",
      "name": "Wind Shrine",
      "about": "The wind is not particular about offerings.",
      "cost": {
        "kinds": [],
        "any": 5
      },
      "holds": 0,
      "rank": 1,
      "size": 5,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "lamp",
      "name": "Lamp Post",
      "about": "For those who sail by night.",
      "cost": {
        "kinds": [
          "lantern",
          "plank"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 2,
      "size": 2,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "cottage",
      "name": "Cottage",
      "about": "Every window has the view.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "plank",
          "plank"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 2,
      "size": 6,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "inn",
      "name": "Wayfarers' Inn",
      "about": "Warm beds, and tart.",
      "cost": {
        "kinds": [
          "brick",
          "cloak",
          "plank",
          "plank",
          "tart"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 3,
      "size": 8,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "windmill",
      "name": "Windmill",
      "about": "There is no shortage of wind.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "gear",
          "sailcloth"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 3,
      "size": 5,
      "homely": false,
      "every": 144000,
      "yields": "cloudflour",
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "dock",
      "name": "Skydock",
      "about": "Mind the gap.",
      "cost": {
        "kinds": [
          "kite",
          "plank",
          "plank",
          "rope"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 3,
      "size": 7,
      "homely": false,
      "every": 144000,
      "yields": "spice",
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "observatory",
      "name": "Observatory",
      "about": "Charts the drift.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "compass",
          "lens"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 4,
      "size": 5,
      "homely": false,
      "every": 144000,
      "yields": "stardust",
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "beacon",
      "name": "Great Beacon",
      "about": "The work of every biome, seen from all of them.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "chime",
          "rope",
          "skyheart"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 5,
      "size": 5,
      "homely": false,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": true,
      "stages": [],
      "shared": false
    },
    {
      "id": "garden",
      "name": "Garden",
      "about": "Plant it once, and it bears for ever.",
      "cost": {
        "kinds": [
          "floatstone",
          "plank"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 1,
      "size": 5,
      "homely": true,
      "every": 144000,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "stall",
      "name": "Market Stall",
      "about": "Sells for you while you are away.",
      "cost": {
        "kinds": [
          "brick",
          "plank",
          "plank"
        ],
        "any": 0
      },
      "holds": 24,
      "rank": 2,
      "size": 6,
      "homely": true,
      "every": null,
      "yields": null,
      "input": null,
      "sells": true,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "world_tree",
      "name": "World Tree",
      "about": "Its roots hang down to wherever the ground went.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "brick",
          "brick",
          "skyheart"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 5,
      "size": 10,
      "homely": true,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [
        {
          "name": "Roots",
          "wants": [
            [
              "brick",
              80
            ],
            [
              "plank",
              80
            ]
          ]
        },
        {
          "name": "Trunk",
          "wants": [
            [
              "chime",
              120
            ],
            [
              "cloak",
              120
            ],
            [
              "coil",
              120
            ],
            [
              "gear",
              120
            ],
            [
              "lantern",
              120
            ],
            [
              "rope",
              120
            ]
          ]
        },
        {
          "name": "Boughs",
          "wants": [
            [
              "aurora",
              4
            ],
            [
              "feast",
              4
            ],
            [
              "harp",
              4
            ]
          ]
        },
        {
          "name": "Leaves",
          "wants": [
            [
              "amber",
              180
            ],
            [
              "cloudwool",
              180
            ],
            [
              "pearl",
              180
            ],
            [
              "star_iron",
              180
            ],
            [
              "stormglass",
              180
            ],
            [
              "sunberry",
              180
            ]
          ]
        },
        {
          "name": "Blossom",
          "wants": [
            [
              "jade",
              400
            ],
            [
              "moonstone",
              400
            ],
            [
              "opal",
              400
            ],
            [
              "ruby",
              400
            ],
            [
              "sapphire",
              400
            ],
            [
              "sunstone",
              400
            ]
          ]
        }
      ],
      "shared": false
    },
    {
      "id": "workbench",
      "name": "Workbench",
      "about": "For fine work, and a better pick.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "plank",
          "plank",
          "plank",
          "plank"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 1,
      "size": 5,
      "homely": true,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [
        {
          "name": "Fittings",
          "wants": [
            [
              "copper",
              50
            ],
            [
              "ember",
              50
            ],
            [
              "glowcap",
              50
            ],
            [
              "reed",
              50
            ],
            [
              "rime",
              50
            ],
            [
              "skyflax",
              50
            ]
          ]
        }
      ],
      "shared": false
    },
    {
      "id": "forge",
      "name": "Star Forge",
      "about": "For the finest, and the best.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "brick",
          "copper",
          "copper",
          "copper",
          "copper",
          "copper",
          "copper",
          "ember",
          "ember",
          "ember",
          "ember",
          "ember",
          "ember",
          "gear",
          "gear"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 3,
      "size": 6,
      "homely": true,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [
        {
          "name": "Chimney",
          "wants": [
            [
              "brick",
              60
            ]
          ]
        },
        {
          "name": "Bellows",
          "wants": [
            [
              "chime",
              60
            ],
            [
              "cloak",
              60
            ],
            [
              "coil",
              60
            ],
            [
              "gear",
              60
            ],
            [
              "lantern",
              60
            ],
            [
              "rope",
              60
            ]
          ]
        },
        {
          "name": "Fire",
          "wants": [
            [
              "amber",
              150
            ],
            [
              "cloudwool",
              150
            ],
            [
              "pearl",
              150
            ],
            [
              "star_iron",
              150
            ],
            [
              "stormglass",
              150
            ],
            [
              "sunberry",
              150
            ]
          ]
        }
      ],
      "shared": false
    },
    {
      "id": "storehouse",
      "name": "Storehouse",
      "about": "Five chests under one roof.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "brick",
          "brick",
          "plank",
          "plank",
          "plank",
          "plank",
          "plank",
          "plank",
          "plank",
          "plank"
        ],
        "any": 0
      },
      "holds": 60,
      "rank": 2,
      "size": 7,
      "homely": true,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "sawmill",
      "name": "Sawmill",
      "about": "A plank from every log, while you are away.",
      "cost": {
        "kinds": [
          "plank",
          "plank",
          "plank",
          "plank",
          "rope"
        ],
        "any": 0
      },
      "holds": 40,
      "rank": 2,
      "size": 6,
      "homely": true,
      "every": 300,
      "yields": "plank",
      "input": "driftwood",
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "kiln",
      "name": "Kiln",
      "about": "A brick from every stone, while you are away.",
      "cost": {
        "kinds": [
          "brick",
          "brick",
          "brick",
          "brick",
          "driftwood",
          "driftwood"
        ],
        "any": 0
      },
      "holds": 40,
      "rank": 2,
      "size": 5,
      "homely": true,
      "every": 300,
      "yields": "brick",
      "input": "floatstone",
      "sells": false,
      "hastens": false,
      "stages": [],
      "shared": false
    },
    {
      "id": "skyspire",
      "name": "Skyspire",
      "about": "The whole world's work. Finished, it is seen from every island, and all sailing from here is free.",
      "cost": {
        "kinds": [],
        "any": 0
      },
      "holds": 0,
      "rank": 9,
      "size": 10,
      "homely": true,
      "every": null,
      "yields": null,
      "input": null,
      "sells": false,
      "hastens": false,
      "stages": [
        {
          "name": "Footing",
          "wants": [
            [
              "driftwood",
              200
            ],
            [
              "floatstone",
              300
            ]
          ]
        },
        {
          "name": "Tower",
          "wants": [
            [
              "brick",
              400
            ],
            [
              "plank",
              200
            ],
            [
              "rope",
              100
            ]
          ]
        },
        {
          "name": "Gallery",
          "wants": [
            [
              "chime",
              100
            ],
            [
              "cloak",
              100
            ],
            [
              "coil",
              100
            ],
            [
              "gear",
              100
            ],
            [
              "lantern",
              100
            ],
            [
              "tart",
              100
            ]
          ]
        },
        {
          "name": "Light",
          "wants": [
            [
              "jade",
              100
            ],
            [
              "moonstone",
              100
            ],
            [
              "mothdust",
              200
            ],
            [
              "opal",
              100
            ],
            [
              "ruby",
              100
            ],
            [
              "sapphire",
              100
            ],
            [
              "skyheart",
              20
            ],
            [
              "sunstone",
              100
            ]
          ]
        }
      ],
      "shared": true
    }
  ],
  "surfaces": [
    {
      "id": "earth",
      "name": "Earth"
    },
    {
      "id": "cobbles",
      "name": "Cobbles"
    },
    {
      "id": "boards",
      "name": "Boards"
    },
    {
      "id": "lawn",
      "name": "Lawn"
    },
    {
      "id": "blossom",
      "name": "Blossom"
    },
    {
      "id": "pond",
      "name": "Pond"
    }
  ]
};
