// Generated from the Rust sources by `cargo xtask types`. Do not edit.

import type { Breach, Catalog, Refusal, Staleness, Trouble } from "./types";

export const API_VERSION = 1;

export const TICKS_PER_SECOND = 10;

export const limits = {
  "ISLAND_RADIUS": 100,
  "MAX_CARRIED": 40,
  "MAX_CHAT": 64,
  "MAX_CHESTS": 6,
  "MAX_CRAFTS": 4,
  "MAX_INSCRIPTION": 256,
  "MAX_NAME": 20,
  "MAX_SAY": 240,
  "MAX_TRADED": 8,
  "MURAL_SIZE": 13,
  "NODE_SIZE": 8,
  "OFFER_TICKS": 1200,
  "REGROW_TICKS": 600,
  "WALK_SPEED": 4,
  "YIELD_PER_AVATAR": 10
};

export const MURAL_SPOT = {
  "x": 106,
  "y": 31
};

export const breaches: Record<Breach, string> = {
  "already_there": "you are already there",
  "bad_offer": "an offer needs something in it: up to 8 things on each side, and none twice",
  "chest_full": "that chest is full",
  "depleted": "nothing is left to gather there. It grows back within a minute",
  "edge_of_world": "there is only open sky that way",
  "empty": "that is empty",
  "gone": "that is no longer there",
  "hands_full": "you are already crafting 4 things. Wait for one to finish",
  "logbook_full": "this island's logbook is full. Write on another island",
  "malformed": "that is no action of this game",
  "missing_items": "you do not have all that this takes",
  "needs_transfer": "a crossing takes two cells, and cannot be done by one alone",
  "no_recipe": "that cannot be crafted. Gather it, or trade for it",
  "no_such_chest": "there is no such chest on this island",
  "no_such_node": "that does not grow on this island",
  "no_such_offer": "that offer no longer stands",
  "no_such_partner": "there is no such other player on this island",
  "not_carried": "you are not carrying that",
  "not_here": "you are not on this island",
  "not_your_offer": "that offer is meant for somebody else",
  "partner_full": "the other player cannot carry that much",
  "satchel_full": "you can carry only 40 things. Build with some, or put them in a chest",
  "site_taken": "something else stands there",
  "too_long": "that is too long. Shorten it",
  "too_many_chests": "an island has room for only 6 chests. Share one, or build on another island",
  "unprintable": "that must be one line of plain text, without control characters"
};

export const refusals: Record<Refusal, string> = {
  "destination_full": "the cell that you were going to is full; you are still where you were",
  "destination_unavailable": "the cell that you were going to does not answer; you are still where you were",
  "id_taken": "this id was used for a different action; choose a higher one",
  "no_majority": "the cell cannot reach a majority of its hosts; try again when it is no longer stale",
  "not_in_play": "your avatar is not in play yet; try again once you can see its cell",
  "overloaded": "too many actions are waiting; slow down and try again",
  "playing_elsewhere": "this key has logged in somewhere else; restart this peer to play here again"
};

export const stalenesses: Record<Staleness, string> = {
  "no_majority": "most of the peers that host this cell are away; it resumes by itself when they return",
  "out_of_touch": "this peer has not heard from the cell's hosts lately; it keeps trying"
};

export const troubles: Record<Trouble, string> = {
  "disputed": "the hosts' copies differ, and no majority shows which is right. Test both machines' memory, and report a bug if that is sound",
  "diverged": "this peer's copy differed from that of most hosts, so it stopped using it, and they replace it. Test this machine's memory, and report a bug if that is sound",
  "forked": "there are two histories, most likely because a whole disk was rolled back. They are never merged. Agree which to keep, and have those who hold the other join again in a new folder, with `driftmoor key export` and `import`",
  "unreadable": "this peer could not read its copy, and stopped using it. The other hosts, if they can read theirs, replace it. Check that all run the same release"
};

export const catalog: Catalog = {
  "kinds": [
    {
      "id": "driftwood",
      "name": "Driftwood",
      "about": "Blown in from a forest that nobody has found."
    },
    {
      "id": "floatstone",
      "name": "Floatstone",
      "about": "What keeps the islands up. Hold on to it."
    },
    {
      "id": "skyflax",
      "name": "Skyflax",
      "about": "Blue flowers on stems as strong as wire."
    },
    {
      "id": "sunberry",
      "name": "Sunberry",
      "about": "Still warm long after dusk."
    },
    {
      "id": "amber",
      "name": "Amber",
      "about": "Wept by the trees when the wind tells a sad one."
    },
    {
      "id": "glowcap",
      "name": "Glowcap",
      "about": "A mushroom to read by."
    },
    {
      "id": "copper",
      "name": "Copper",
      "about": "Green where the rain has been at it."
    },
    {
      "id": "stormglass",
      "name": "Stormglass",
      "about": "Left where lightning struck twice."
    },
    {
      "id": "rime",
      "name": "Rime Crystal",
      "about": "Ice from so high up that it forgot how to melt."
    },
    {
      "id": "cloudwool",
      "name": "Cloudwool",
      "about": "Snagged on the peaks by passing weather."
    },
    {
      "id": "ember",
      "name": "Everember",
      "about": "It has been about to go out for a thousand years."
    },
    {
      "id": "star_iron",
      "name": "Star Iron",
      "about": "Fell from further up still."
    },
    {
      "id": "reed",
      "name": "Singing Reed",
      "about": "Each knows one note."
    },
    {
      "id": "pearl",
      "name": "Mist Pearl",
      "about": "A whole morning's fog, rolled small."
    },
    {
      "id": "plank",
      "name": "Plank",
      "about": "Where most things start."
    },
    {
      "id": "brick",
      "name": "Floatbrick",
      "about": "Mortar holds it down."
    },
    {
      "id": "rope",
      "name": "Rope",
      "about": "Never let go of both ends."
    },
    {
      "id": "tart",
      "name": "Sunberry Tart",
      "about": "Makes a house a home."
    },
    {
      "id": "lantern",
      "name": "Lantern",
      "about": "Needs watering, not oil."
    },
    {
      "id": "coil",
      "name": "Storm Coil",
      "about": "Hums before rain."
    },
    {
      "id": "cloak",
      "name": "Frost Cloak",
      "about": "Cold only on the outside."
    },
    {
      "id": "gear",
      "name": "Star Gear",
      "about": "Turns with the sky."
    },
    {
      "id": "chime",
      "name": "Wind Chime",
      "about": "Three notes, never in that order."
    },
    {
      "id": "sailcloth",
      "name": "Sailcloth",
      "about": "Pulls even in a calm."
    },
    {
      "id": "lens",
      "name": "Lens",
      "about": "Brings the far islands near."
    },
    {
      "id": "kite",
      "name": "Kite",
      "about": "Flies down as happily as up."
    },
    {
      "id": "compass",
      "name": "Drift Compass",
      "about": "Points to where home is today."
    },
    {
      "id": "skyheart",
      "name": "Skyheart",
      "about": "A small dawn that can be carried."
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
      "ticks": 15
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
      "ticks": 15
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
      "ticks": 20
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
      "ticks": 30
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
      "ticks": 30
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
      "ticks": 30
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
      "ticks": 30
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
      "ticks": 30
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
      "ticks": 30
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
      "ticks": 40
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
      "ticks": 40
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
      "ticks": 40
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
      "ticks": 60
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
      "ticks": 100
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
      ]
    },
    {
      "id": "forest",
      "name": "Whisperwood",
      "resources": [
        "driftwood",
        "floatstone",
        "amber",
        "glowcap"
      ]
    },
    {
      "id": "crag",
      "name": "Thundercrag",
      "resources": [
        "driftwood",
        "floatstone",
        "copper",
        "stormglass"
      ]
    },
    {
      "id": "frost",
      "name": "Frostspire",
      "resources": [
        "driftwood",
        "floatstone",
        "rime",
        "cloudwool"
      ]
    },
    {
      "id": "ember",
      "name": "Emberfell",
      "resources": [
        "driftwood",
        "floatstone",
        "ember",
        "star_iron"
      ]
    },
    {
      "id": "marsh",
      "name": "Mirrormere",
      "resources": [
        "driftwood",
        "floatstone",
        "reed",
        "pearl"
      ]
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
      "size": 4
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
      "size": 4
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
      "size": 6
    },
    {
      "id": "chest",
      "name": "Chest",
      "about": "Anyone may put, and anyone may take.",
      "cost": {
        "kinds": [
          "driftwood",
          "plank"
        ],
        "any": 0
      },
      "holds": 12,
      "rank": 1,
      "size": 5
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
      "size": 7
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
      "size": 4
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
      "size": 10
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
      "size": 14
    },
    {
      "id": "windmill",
      "name": "Windmill",
      "about": "There is no shortage.",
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
      "size": 8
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
      "size": 11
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
      "size": 8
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
      "size": 8
    }
  ]
};
