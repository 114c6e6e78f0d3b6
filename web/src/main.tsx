/** The game's page, as a player's own peer serves it. */

import { render } from "preact";
import { connect, token } from "./connect";
import { play } from "./play";
import { Splash } from "./ui/notices";

if (token) {
  const client = connect();
  void play(client, () => <Splash client={client} />);
} else {
  render(<Splash client={null} />, document.getElementById("page")!);
}
