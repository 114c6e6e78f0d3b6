fn main() -> std::process::ExitCode {
    driftmoor::cli::main()
}
