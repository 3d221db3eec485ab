//! What `demo` keeps between runs, so that an open page finds it again.

use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

const FILE_NAME: &str = "demo-page.json";

#[derive(Default, Serialize, Deserialize)]
pub struct PageState {
    port: u16,
    /// The first segment of every path.
    pub key: String,
    /// The number of characters that logins have taken.
    pub login_count: usize,
}

impl PageState {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            result => serde_json::from_slice(&result?)
                .with_context(|| format!("cannot parse {}; delete it", path.display())),
        }
    }

    /// Only the owner can read the file.
    pub fn save(&self, directory: &Path) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        serde_json::to_writer(&mut file, self)?;
        file.as_file().sync_all()?;
        file.persist(directory.join(FILE_NAME))?;
        Ok(())
    }

    /// Listens on the port of the last run. If that is taken, chooses a new port and a new key.
    pub async fn bind_listener(&mut self) -> Result<TcpListener> {
        let listener = match TcpListener::bind((Ipv4Addr::LOCALHOST, self.port)).await {
            Ok(listener) => listener,
            Err(_) => TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?,
        };
        let port = listener.local_addr()?.port();
        if port != self.port {
            (self.port, self.key) = (port, format!("{:032x}", rand::random::<u128>()));
        }
        Ok(listener)
    }
}
