// Generated from the Rust sources by `cargo xtask types`. Do not edit.

import type { Breach, Catalog, Refusal, Staleness, Trouble } from "./types";

export const API_VERSION = 1;

export const TICKS_PER_SECOND = 10;

export const limits = {
  "FIRST_FRUIT_TICKS": 100,
  "ISLAND_RADIUS": 100,
  "MAX_CARRIED": 40,
  "MAX_CHAT": 64,
  "MAX_CHESTS": 6,
  "MAX_CRAFTS": 4,
  "MAX_INSCRIPTION": 256,
  "MAX_NAME": 20,
  "MAX_RIPE": 6,
  "MAX_SAY": 240,
  "MAX_STROKE": 64,
  "MAX_TRADED": 8,
  "MAX_YIELDING": 6,
  "MURAL_SIZE": 13,
  "NODE_SIZE": 8,
  "OFFER_TICKS": 1200,
  "REGROW_TICKS": 600,
  "TILE_STEPS": 8,
  "WALK_SPEED": 4,
  "YIELD_PER_AVATAR": 10
};

export const MURAL_SPOT = {
  "x": 106,
  "y": 31
};

export const breaches: Record<Breach, string> = {
  "already_shared": "that player is a keeper already",
  "already_there": "you are already there",
  "bad_offer": "an offer needs something in it: up to 8 things on each side, and none twice",
  "chest_full": "that chest is full",
  "depleted": "nothing is left to gather there. It grows back within a minute",
  "does_not_grow": "that does not grow in a garden",
  "edge_of_world": "there is only open sky that way",
  "empty": "that is empty",
  "gone": "that is no longer there",
  "hands_full": "you are already crafting 4 things. Wait for one to finish",
  "has_homestead": "you have a homestead already. Abandon it first",
  "logbook_full": "this island's logbook is full. Write on another island",
  "malformed": "that is no action of this game",
  "missing_items": "you do not have all that this takes",
  "needs_transfer": "a crossing takes two cells, and cannot be done by one alone",
  "no_homestead": "that can be done only on a homestead. Claim a wild island",
  "no_recipe": "that cannot be crafted. Gather it, or trade for it",
  "no_such_building": "there is no such building on this island",
  "no_such_chest": "there is no such chest on this island",
  "no_such_node": "that does not grow on this island",
  "no_such_offer": "that offer no longer stands",
  "no_such_partner": "there is no such other player on this island",
  "not_carried": "you are not carrying that",
  "not_empty": "take everything out of it first",
  "not_for_sale": "that is not for sale at that price",
  "not_here": "you are not on this island",
  "not_owner": "only the homestead's owner may do that",
  "not_ripe": "nothing is ready there yet",
  "not_wild": "an island can be claimed only while you are alone on it, and nothing but cairns stand there",
  "not_your_offer": "that offer is meant for somebody else",
  "not_yours": "this is somebody's homestead. Ask them to share it, or cross to another island",
  "partner_full": "the other player cannot carry that much",
  "satchel_full": "you can carry only 40 things. Build with some, or put them in a chest",
  "site_taken": "something else stands there",
  "too_long": "that is too long. Shorten it",
  "too_many_buildings": "a homestead has room for only 40 buildings. Remove one",
  "too_many_chests": "an island has room for only 6 chests. Share one, or build on another island",
  "too_many_friends": "a homestead can be shared with only 8 friends",
  "too_many_yielding": "only 6 buildings of a homestead can yield. Remove one, or trade for what it would make",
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
      "about": "Blown in from a forest that nobody has found.",
      "grows": null
    },
    {
      "id": "floatstone",
      "name": "Floatstone",
      "about": "What keeps the islands up. Hold on to it.",
      "grows": null
    },
    {
      "id": "skyflax",
      "name": "Skyflax",
      "about": "Blue flowers on stems as strong as wire.",
      "grows": "moonsilk"
    },
    {
      "id": "sunberry",
      "name": "Sunberry",
      "about": "Still warm long after dusk.",
      "grows": "sunmelon"
    },
    {
      "id": "amber",
      "name": "Amber",
      "about": "Wept by the trees when the wind tells a sad one.",
      "grows": null
    },
    {
      "id": "glowcap",
      "name": "Glowcap",
      "about": "A mushroom to read by.",
      "grows": "starcap"
    },
    {
      "id": "copper",
      "name": "Copper",
      "about": "Green where the rain has been at it.",
      "grows": null
    },
    {
      "id": "stormglass",
      "name": "Stormglass",
      "about": "Left where lightning struck twice.",
      "grows": null
    },
    {
      "id": "rime",
      "name": "Rime Crystal",
      "about": "Ice from so high up that it forgot how to melt.",
      "grows": null
    },
    {
      "id": "cloudwool",
      "name": "Cloudwool",
      "about": "Snagged on the peaks by passing weather.",
      "grows": null
    },
    {
      "id": "ember",
      "name": "Everember",
      "about": "It has been about to go out for a thousand years.",
      "grows": null
    },
    {
      "id": "star_iron",
      "name": "Star Iron",
      "about": "Fell from further up still.",
      "grows": null
    },
    {
      "id": "reed",
      "name": "Singing Reed",
      "about": "Each knows one note.",
      "grows": "songwood"
    },
    {
      "id": "pearl",
      "name": "Mist Pearl",
      "about": "A whole morning's fog, rolled small.",
      "grows": null
    },
    {
      "id": "plank",
      "name": "Plank",
      "about": "Where most things start.",
      "grows": null
    },
    {
      "id": "brick",
      "name": "Floatbrick",
      "about": "Mortar holds it down.",
      "grows": null
    },
    {
      "id": "rope",
      "name": "Rope",
      "about": "Never let go of both ends.",
      "grows": null
    },
    {
      "id": "tart",
      "name": "Sunberry Tart",
      "about": "Makes a house a home.",
      "grows": null
    },
    {
      "id": "lantern",
      "name": "Lantern",
      "about": "Needs watering, not oil.",
      "grows": null
    },
    {
      "id": "coil",
      "name": "Storm Coil",
      "about": "Hums before rain.",
      "grows": null
    },
    {
      "id": "cloak",
      "name": "Frost Cloak",
      "about": "Cold only on the outside.",
      "grows": null
    },
    {
      "id": "gear",
      "name": "Star Gear",
      "about": "Turns with the sky.",
      "grows": null
    },
    {
      "id": "chime",
      "name": "Wind Chime",
      "about": "Three notes, never in that order.",
      "grows": null
    },
    {
      "id": "sailcloth",
      "name": "Sailcloth",
      "about": "Pulls even in a calm.",
      "grows": null
    },
    {
      "id": "lens",
      "name": "Lens",
      "about": "Brings the far islands near.",
      "grows": null
    },
    {
      "id": "kite",
      "name": "Kite",
      "about": "Flies down as happily as up.",
      "grows": null
    },
    {
      "id": "compass",
      "name": "Drift Compass",
      "about": "Points to where home is today.",
      "grows": null
    },
    {
      "id": "skyheart",
      "name": "Skyheart",
      "about": "A small dawn that can be carried.",
      "grows": null
    },
    {
      "id": "moonsilk",
      "name": "Moonsilk",
      "about": "What skyflax comes to, when somebody looks after it.",
      "grows": null
    },
    {
      "id": "sunmelon",
      "name": "Sunmelon",
      "about": "A sunberry that was never told to stop.",
      "grows": null
    },
    {
      "id": "starcap",
      "name": "Starcap",
      "about": "No two have the same constellation.",
      "grows": null
    },
    {
      "id": "songwood",
      "name": "Songwood",
      "about": "A reed that has learned the whole tune.",
      "grows": null
    },
    {
      "id": "cloudflour",
      "name": "Cloudflour",
      "about": "Needs no yeast.",
      "grows": null
    },
    {
      "id": "spice",
      "name": "Far Spice",
      "about": "From beyond the edge of the chart.",
      "grows": null
    },
    {
      "id": "stardust",
      "name": "Stardust",
      "about": "Wiped off the lens each morning.",
      "grows": null
    },
    {
      "id": "feast",
      "name": "Sky Feast",
      "about": "Serves an island.",
      "grows": null
    },
    {
      "id": "aurora",
      "name": "Aurora Cloth",
      "about": "Never the same colour twice.",
      "grows": null
    },
    {
      "id": "harp",
      "name": "Night Harp",
      "about": "Plays what the stars are doing.",
      "grows": null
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
      "ticks": 100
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
      "ticks": 100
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
      "size": 4,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 4,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 6,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 5,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 7,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 4,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 10,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 14,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "size": 8,
      "homely": false,
      "every": 144000,
      "yields": "cloudflour",
      "sells": false,
      "hastens": false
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
      "size": 11,
      "homely": false,
      "every": 144000,
      "yields": "spice",
      "sells": false,
      "hastens": false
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
      "size": 8,
      "homely": false,
      "every": 144000,
      "yields": "stardust",
      "sells": false,
      "hastens": false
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
      "size": 8,
      "homely": false,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": true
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
      "size": 8,
      "homely": true,
      "every": 144000,
      "yields": null,
      "sells": false,
      "hastens": false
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
      "holds": 12,
      "rank": 2,
      "size": 9,
      "homely": true,
      "every": null,
      "yields": null,
      "sells": true,
      "hastens": false
    },
    {
      "id": "world_tree",
      "name": "World Tree",
      "about": "Its roots hang down to wherever the ground went.",
      "cost": {
        "kinds": [
          "aurora",
          "aurora",
          "aurora",
          "aurora",
          "feast",
          "feast",
          "feast",
          "feast",
          "harp",
          "harp",
          "harp",
          "harp",
          "skyheart"
        ],
        "any": 0
      },
      "holds": 0,
      "rank": 5,
      "size": 14,
      "homely": true,
      "every": null,
      "yields": null,
      "sells": false,
      "hastens": false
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
