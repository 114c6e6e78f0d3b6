import { launch } from "../test/browser";
import { readFileSync } from "node:fs";
const [out, cols, w, ...files] = process.argv.slice(2);
const b = await launch(), p = await b.newPage({ viewport: { width: +cols! * +w!, height: 100 } });
await p.setContent(`<body style="margin:0;font-size:0">` + files.map((f) => `<img width=${w} src="data:image/png;base64,${readFileSync(f).toString("base64")}">`).join(""));
await p.screenshot({ path: out, fullPage: true }); await b.close();
