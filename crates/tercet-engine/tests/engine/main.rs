mod compatibility;
mod faults;
mod model;
mod randomized;
mod reads;
mod record_files;
mod space;
mod support;
