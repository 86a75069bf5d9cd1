//! Decodes what routers export, and says when it passed.
