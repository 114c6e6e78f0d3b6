//! Names, texts and invites that begin with a hyphen. None may pass for `-h`, which does nothing and exits 0.

use std::ffi::OsString;

use clap::error::ErrorKind;
use clap::{Arg, ArgAction, ArgMatches, Command, value_parser};

pub fn parse(grammar: Command, words: impl Iterator<Item = OsString>) -> Result<ArgMatches, clap::Error> {
    let (mut grammar, words) = (without_short_help(grammar), Vec::from_iter(words));
    let error = match grammar.try_get_matches_from_mut(&words) {
        Ok(matches) => return Ok(matches),
        Err(error) => error,
    };
    if let Ok(matches) = grammar.try_get_matches_from_mut(words.iter().map(bare_if_invite))
        && matches!(matches.subcommand_name(), Some("join" | "withdraw"))
    {
        return Ok(matches);
    }
    let rest = grammar.try_get_matches_from_mut(words.iter().filter(|word| *word != "--help"));
    let is_whole_report = rest.is_ok_and(|it| it.subcommand_name() == Some("report"));
    let is_text = |word: &str| word.starts_with("-h") && word != "-h" || word == "--help" && is_whole_report;
    match words.iter().map(|word| word.to_string_lossy()).find(|word| is_text(word)) {
        Some(word) if error.kind() == ErrorKind::DisplayHelp => {
            let advice = "To give it as it is, put it last, after ` -- `, or join it to its option with `=`";
            Err(grammar.error(ErrorKind::UnknownArgument, format!("nothing was done: {word:?} is no option. {advice}")))
        }
        _ => Err(error),
    }
}

/// A command that takes free text has only `--help`.
fn without_short_help(command: Command) -> Command {
    let is_text = |arg: &Arg| arg.get_value_parser().type_id() == value_parser!(String).type_id();
    if command.is_disable_help_flag_set() || !command.get_positionals().any(is_text) {
        return command.mut_subcommands(without_short_help);
    }
    command.disable_help_flag(true).arg(Arg::new("help").long("help").action(ArgAction::Help).help("Print help"))
}

/// An invite may be pasted with the dash of a list before it, or with a whole message around it.
fn bare_if_invite(word: &OsString) -> OsString {
    let invite = word.to_str().filter(|text| text.parse::<wire::Invite>().is_ok());
    invite.map_or_else(|| word.clone(), |text| text.trim_start_matches('-').into())
}
