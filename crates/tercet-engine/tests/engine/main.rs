mod compatibility;
mod faults;
mod model;
mod randomized;
mod reads;
mod space;
mod support;
