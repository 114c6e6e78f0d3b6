/** A link as a QR code, for a friend's phone. */

import { useMemo } from "preact/hooks";
import { renderSVG } from "uqr";

const AT_HOME = /^http:\/\/(10|192\.168|172\.(1[6-9]|2\d|3[01]))\./;

/** There is no code for a link that is too long. */
export function QrCode({ link }: { link: string }) {
  const picture = useMemo(() => {
    try {
      return `data:image/svg+xml,${encodeURIComponent(renderSVG(link, { ecc: "L", border: 3, pixelSize: 1 }))}`;
    } catch {
      return null;
    }
  }, [link]);
  return (
    <>
      {picture && <img class="qr-code" src={picture} alt="The link as a QR code" />}
      {AT_HOME.test(link) && <small>This link works only in the home where its door is.</small>}
    </>
  );
}
