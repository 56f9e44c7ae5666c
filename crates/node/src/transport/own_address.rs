//! Where a plant that listens on every IPv4 address is, for a peer that it has reached over IPv6.
//!
//! A peer joins such a plant's port to the address that the link came from, and nothing listens on an IPv6 one.

use std::ffi::{CStr, CString};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// None if the peer can tell by itself, or this machine has no IPv4 address. `local` is this end of the link.
pub(super) fn over(local: IpAddr, listen: &str) -> Option<String> {
    let port = listen.strip_prefix("0.0.0.0:").filter(|_| local.to_canonical().is_ipv6())?;
    Some(format!("{}:{port}", beside(local, &interfaces())?))
}

/// An IPv4 address of the interface that has `local`, or else any that leads off this machine.
fn beside(local: IpAddr, interfaces: &[(CString, IpAddr)]) -> Option<Ipv4Addr> {
    let own = interfaces.iter().find(|(_, ip)| *ip == local).map(|(name, _)| name);
    let usable = interfaces.iter().filter_map(|(name, ip)| match ip {
        IpAddr::V4(ip) if ip.is_loopback() == local.is_loopback() && !ip.is_link_local() => Some((name, *ip)),
        _ => None,
    });
    usable.min_by_key(|(name, _)| Some(*name) != own).map(|(_, ip)| ip)
}

/// Each address of this machine, with the name of its interface.
#[allow(unsafe_code)]
fn interfaces() -> Vec<(CString, IpAddr)> {
    let (mut first, mut found) = (std::ptr::null_mut(), Vec::new());
    // SAFETY: the list is read only between the call that makes it and the one that frees it. Each entry has a name, and
    // its address is null or of the type that its family says.
    unsafe {
        if libc::getifaddrs(&raw mut first) != 0 {
            return found;
        }
        for entry in std::iter::successors(first.as_ref(), |entry| entry.ifa_next.as_ref()) {
            let ip = match entry.ifa_addr.as_ref().map(|address| i32::from(address.sa_family)) {
                Some(libc::AF_INET) => {
                    let address = entry.ifa_addr.cast::<libc::sockaddr_in>().read_unaligned();
                    Ipv4Addr::from(address.sin_addr.s_addr.to_ne_bytes()).into()
                }
                Some(libc::AF_INET6) => {
                    Ipv6Addr::from(entry.ifa_addr.cast::<libc::sockaddr_in6>().read_unaligned().sin6_addr.s6_addr)
                        .into()
                }
                _ => continue,
            };
            found.push((CStr::from_ptr(entry.ifa_name).to_owned(), ip));
        }
        libc::freeifaddrs(first);
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_is_one_of_the_links_own_interface_if_that_has_any() {
        let interfaces = [
            (c"lo", "127.0.0.1"),
            (c"bridge", "192.0.2.1"),
            (c"wire", "169.254.0.9"),
            (c"wire", "198.51.100.7"),
            (c"lo", "::1"),
            (c"wire", "2001:db8::7"),
            (c"tunnel", "2001:db8::8"),
        ];
        let interfaces = interfaces.map(|(name, ip)| (name.to_owned(), ip.parse().unwrap()));
        let found = ["::1", "2001:db8::7", "2001:db8::8"].map(|ip| beside(ip.parse().unwrap(), &interfaces).unwrap());
        assert_eq!(found.map(|ip| ip.to_string()), ["127.0.0.1", "198.51.100.7", "192.0.2.1"]);
    }
}
