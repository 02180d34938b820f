//! An S3 server on loopback that serves a directory, and fails the requests that a test selects.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use crate::s3::list_s3_variables;

pub const LOCATION: &str = "s3://bucket";

/// Takes the method and the key, which is empty for a listing. Returns the status of an error.
type Fault = Arc<dyn Fn(&str, &str) -> Option<u16> + Send + Sync>;

pub struct Bucket {
    pub environment: Vec<(&'static str, String)>,
    fault: Arc<Mutex<Fault>>,
}

impl Bucket {
    pub fn start(directory: &Path) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let fault = Arc::new(Mutex::new(Arc::new(|_: &str, _: &str| None) as Fault));
        let (directory, shared_fault) = (directory.to_owned(), fault.clone());
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (directory, fault) = (directory.clone(), shared_fault.lock().unwrap().clone());
                thread::spawn(move || serve_request(stream, directory, fault));
            }
        });
        Self { environment: list_s3_variables(&endpoint, "test-secret"), fault }
    }

    pub fn set_fault(&self, fault: impl Fn(&str, &str) -> Option<u16> + Send + Sync + 'static) {
        *self.fault.lock().unwrap() = Arc::new(fault);
    }
}

fn format_listing(directory: &Path, prefix: &str) -> String {
    let format_entry = |entry: fs::DirEntry| {
        let key = format!("{prefix}{}", entry.file_name().display());
        match entry.path().is_dir() {
            true => format!("<CommonPrefixes><Prefix>{key}/</Prefix></CommonPrefixes>"),
            false => format!(
                "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            ),
        }
    };
    let entries = fs::read_dir(directory.join(prefix)).into_iter().flatten().flatten();
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries.map(format_entry)))
}

fn serve_request(mut stream: TcpStream, directory: PathBuf, fault: Fault) -> io::Result<()> {
    let mut input = BufReader::new(&stream);
    let lines = input.by_ref().lines().map_while(Result::ok);
    let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let find_header = |prefix| lines.iter().find_map(|line| line.strip_prefix(prefix));
    let mut body = vec![0; find_header("content-length: ").map_or(0, |text| text.parse().unwrap())];
    input.read_exact(&mut body)?;
    let mut words = lines.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ');
    let (method, url) = (words.next().unwrap(), words.next().unwrap().replace("%2F", "/"));
    let (path, query) = url.split_once('?').unwrap_or((&url, ""));
    let key = path.trim_start_matches("/bucket").trim_start_matches('/');
    let (path, mut headers) = (directory.join(key), String::new());
    let (status, body) = if let Some(status) = fault(method, key) {
        (status, Vec::new())
    } else if key.is_empty() {
        let prefix = query.split('&').find_map(|pair| pair.strip_prefix("prefix="));
        (200, format_listing(&directory, prefix.unwrap_or("")).into())
    } else if method == "PUT" {
        fs::create_dir_all(path.parent().unwrap())?;
        let mut file = tempfile::NamedTempFile::new_in(directory.parent().unwrap())?;
        file.write_all(&body)?;
        file.persist(path)?;
        (200, Vec::new())
    } else {
        match (fs::read(path), find_header("range: bytes=")) {
            (Err(_), _) => (404, Vec::new()),
            (Ok(contents), None) => (200, contents),
            (Ok(contents), Some(range)) => {
                headers = format!("Content-Range: bytes {range}/{}\r\n", contents.len());
                let (first, last) = range.split_once('-').unwrap();
                (206, contents[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
            }
        }
    };
    headers += "ETag: \"0\"\r\nLast-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\nConnection: close";
    write!(stream, "HTTP/1.1 {status} -\r\n{headers}\r\nContent-Length: {}\r\n\r\n", body.len())?;
    stream.write_all(if method == "HEAD" { &[] } else { &body })
}
