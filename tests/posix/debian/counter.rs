// Answers each line with how many its client has sent, with a thread for each client.
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

fn main() {
    for client in TcpListener::bind("0.0.0.0:7000").unwrap().incoming().flatten() {
        std::thread::spawn(move || {
            for (count, _) in BufReader::new(&client).lines().map_while(Result::ok).enumerate() {
                assert!(count % 100 != 0 || std::panic::catch_unwind(|| std::panic::resume_unwind(Box::new(0))).is_err());
                if writeln!(&client, "{}", count + 1).is_err() {
                    return;
                }
            }
        });
    }
}
