//! Client of the controller, for nodes and admin commands.
