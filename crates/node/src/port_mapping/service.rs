//! The four calls to a router's UPnP service. Everything here blocks.
//!
//! They go straight to the router. `igd-next` sends them to `HTTP_PROXY`, and has no setting against that.

use std::fmt;
use std::io::Read;
use std::net::{IpAddr, SocketAddrV4};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attohttpc::body::Body;
use attohttpc::{ProxySettings, RequestBuilder};
use url::Url;
use xmltree::Element;

/// Some routers write each mapping to their flash memory before they answer.
const CALL: Duration = Duration::from_secs(10);
const MAX_XML_BYTES: u64 = 64 * 1024;
const DESCRIPTION: &str = "Driftmoor";

#[derive(Clone, Debug)]
pub struct Service {
    pub kind: &'static str,
    pub control: Url,
}

/// An entry in the router's list.
pub struct Mapping {
    pub is_udp: bool,
    pub port: u16,
    /// As `host:port`. The host may be a name.
    pub inside: String,
}

/// The router's refusal, by UPnP's number for it.
#[derive(Debug, PartialEq)]
pub struct Fault(u16);

impl Fault {
    pub const PORT_TAKEN: Self = Self(718);
    pub const ONLY_PERMANENT: Self = Self(725);

    pub fn is(self, error: &anyhow::Error) -> bool {
        error.downcast_ref() == Some(&self)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            606 => write!(out, "the router does not let this machine forward ports"),
            code => write!(out, "the router refuses, with UPnP's error {code}"),
        }
    }
}

impl std::error::Error for Fault {}

impl Service {
    pub fn external_ip(&self) -> Result<IpAddr> {
        let answer = self.call("GetExternalIPAddress", "")?;
        text_of(&answer, "NewExternalIPAddress").and_then(|it| it.parse().ok()).context("the router has no address")
    }

    /// With no time, the mapping is permanent.
    pub fn add(&self, port: u16, inside: SocketAddrV4, time: Duration) -> Result<()> {
        let (named, ip, inside_port, seconds) = (naming(port), inside.ip(), inside.port(), time.as_secs());
        let arguments = format!(
            "{named}<NewInternalPort>{inside_port}</NewInternalPort><NewInternalClient>{ip}</NewInternalClient>\
             <NewEnabled>1</NewEnabled><NewPortMappingDescription>{DESCRIPTION}</NewPortMappingDescription>\
             <NewLeaseDuration>{seconds}</NewLeaseDuration>"
        );
        self.call("AddPortMapping", &arguments).map(drop)
    }

    pub fn remove(&self, port: u16) -> Result<()> {
        self.call("DeletePortMapping", &naming(port)).map(drop)
    }

    /// It fails past the end of the list.
    pub fn mapping(&self, index: u32) -> Result<Mapping> {
        let entry =
            self.call("GetGenericPortMappingEntry", &format!("<NewPortMappingIndex>{index}</NewPortMappingIndex>"))?;
        let field = |name| text_of(&entry, name).with_context(|| format!("a mapping has no {name}"));
        Ok(Mapping {
            is_udp: field("NewProtocol")? == "UDP",
            port: field("NewExternalPort")?.parse()?,
            inside: format!("{}:{}", field("NewInternalClient")?, field("NewInternalPort")?),
        })
    }

    fn call(&self, action: &str, arguments: &str) -> Result<Element> {
        let kind = self.kind;
        let envelope = format!(
            "<?xml version=\"1.0\"?>\n<s:Envelope xmlns:s=\"http://schemas.xmlsoap.org/soap/envelope/\" \
             s:encodingStyle=\"http://schemas.xmlsoap.org/soap/encoding/\">\
             <s:Body><u:{action} xmlns:u=\"{kind}\">{arguments}</u:{action}></s:Body></s:Envelope>"
        );
        let request = attohttpc::post(&self.control).header("SOAPAction", format!("\"{kind}#{action}\""));
        let mut answer = fetch_xml(request.header("Content-Type", "text/xml").text(envelope), CALL)?;
        let mut body = answer.take_child("Body").context("the router's answer has no body")?;
        let code = |fault: &Element| text_of(fault.get_child("detail")?.get_child("UPnPError")?, "errorCode");
        if let Some(code) = body.get_child("Fault").and_then(code) {
            return Err(Fault(code.parse()?).into());
        }
        body.take_child(format!("{action}Response")).context("the router has answered another question")
    }
}

/// The arguments that say which mapping is meant.
fn naming(port: u16) -> String {
    format!("<NewRemoteHost></NewRemoteHost><NewExternalPort>{port}</NewExternalPort><NewProtocol>UDP</NewProtocol>")
}

/// From the very address in the request, with no proxy and no redirect.
pub fn fetch_xml(request: RequestBuilder<impl Body>, patience: Duration) -> Result<Element> {
    let request = request.proxy_settings(ProxySettings::builder().build()).follow_redirects(false);
    let response = request.connect_timeout(patience).timeout(patience).send()?;
    let mut xml = Vec::new();
    response.split().2.take(MAX_XML_BYTES).read_to_end(&mut xml)?;
    // The parser recurses, and a real answer nests under ten deep.
    let tags = xml.iter().filter(|byte| **byte == b'<').count();
    ensure!(tags < 1000, "the router's answer is too long");
    Ok(Element::parse(String::from_utf8_lossy(&xml).as_bytes())?)
}

pub fn text_of(element: &Element, child: &str) -> Option<String> {
    Some(element.get_child(child)?.get_text()?.trim().into())
}
